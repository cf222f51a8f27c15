"""`account rotate-token` issues a `public` kit to a site whose kit was edited to `differential`, then deleted.

Release 0.3.0 issued a differential kit. With --control the kit is kept.
"""

import tomllib

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(privacy="public")
kit_path = cluster.get_kit(0)
kit_path.write_text(kit_path.read_text().replace('"public"', '"differential"'))
cluster.provision_nodes()
if not IS_CONTROL:
    kit_path.unlink()
rotation = cluster.print_command("account", "rotate-token", "s0", "--json", check=True)
mode = tomllib.loads(kit_path.read_text()).get("privacy", {}).get("mode", "differential")
report_result(
    mode != "differential" and mode not in rotation.text,
    f"the new kit's mode is {mode}; the output names it: {mode in rotation.text}",
)
