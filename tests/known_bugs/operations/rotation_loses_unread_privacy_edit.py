"""QC2b: a rotation issues a `public` kit to a site whose kit was edited to `differential` and deleted at once.

The site has never submitted. With --control a command reads the kit before its deletion.
"""

import tomllib

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(privacy="public")
kit_path = cluster.get_kit(0)
kit_path.write_text(kit_path.read_text().replace('"public"', '"differential"'))
if IS_CONTROL:
    cluster.provision_nodes()
kit_path.unlink()
cluster.print_command("account", "rotate-token", "s0", check=True)
mode = tomllib.loads(kit_path.read_text()).get("privacy", {}).get("mode", "differential")
report_result(mode != "differential", f"the new kit's mode is {mode}, expected differential")
