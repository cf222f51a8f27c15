"""`renew-certificates` refuses a directory of release 0.3.0 because of a `cluster.toml` that never provisioned it.

The error tells the operator to provision from that file. With --control the directory has no `cluster.toml`.
"""

from harness import IS_CONTROL, PREVIOUS_BINARY, create_directory, report_result, run_command


def write_description(path, name):
    nodes = "".join(
        f'[[nodes]]\nname = "{name}-{index}"\napi_address = "{name}-{index}.invalid:7443"\n'
        f'peer_address = "{name}-{index}.invalid:7444"\n'
        for index in range(3)
    )
    path.write_text(f'format = 1\npublic_address = "{name}.invalid:443"\n{nodes}')


directory = create_directory()
write_description(directory / "production.toml", "production")
if not IS_CONTROL:
    write_description(directory / "cluster.toml", "example")
arguments = ("cluster", "provision", "--description", "production.toml")
run_command(*arguments, directory=directory, binary=PREVIOUS_BINARY, check=True)
renewal = run_command("cluster", "renew-certificates", directory=directory)
report_result(renewal.returncode, f"the renewal exits with {renewal.returncode}: {renewal.text}")
