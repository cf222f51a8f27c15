"""TC3: a rotation issues a weaker privacy mode than the site has declared if the operator has kept a copy of the kit.

With --control the operator has deleted that copy.
"""

import shutil
import tomllib

from harness import IS_CONTROL, Cluster, build_tensors, create_directory, report_result

import moefed

cluster, site_directory = Cluster(privacy="public"), create_directory()
shutil.copy(cluster.directory / "sites" / "ca.pem", site_directory)
(site_directory / "site.toml").write_text(cluster.get_kit(0).read_text().replace('"public"', '"consortium"'))
if IS_CONTROL:
    cluster.get_kit(0).unlink()
with moefed.Site(site_directory / "site.toml", timeout_seconds=20) as site:
    counts = dict.fromkeys(range(4), 1000)
    site.submit(site.sync().version, build_tensors(0.125), tokens=counts, records=counts)
assert cluster.request_json("status")["site_privacy"]["s0"]["mode"] == "consortium"
cluster.print_command("account", "rotate-token", "s0", check=True)
mode = tomllib.loads(cluster.get_kit(0).read_text())["privacy"]["mode"]
report_result(mode == "public", f"the site has declared consortium, and its new kit has the mode {mode}")
