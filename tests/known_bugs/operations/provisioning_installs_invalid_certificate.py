"""UD2: `cluster provision` installs an `[api_certificate]` with a wrong key, and keeps it after the key is corrected.

With --control the first key is the certificate's. It needs the `openssl` command.
"""

import shutil
import subprocess

from harness import IS_CONTROL, create_directory, report_result, run_command

directory = create_directory()
for name in ("current", "previous"):
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=moefed -keyout {name}.key -out {name}.pem"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
description = 'format = 1\n[api_certificate]\ncertificate_file = "current.pem"\nkey_file = "own.key"\nca = "system"\n'
for index in range(3):
    description += f'[[nodes]]\nname = "n{index}"\n'
    description += f'api_address = "127.0.0.1:{23000 + index}"\npeer_address = "127.0.0.1:{23010 + index}"\n'
(directory / "cluster.toml").write_text(description)
arguments = ("cluster", "provision", "--description", "cluster.toml")
shutil.copy(directory / ("current.key" if IS_CONTROL else "previous.key"), directory / "own.key")
print(run_command(*arguments, directory=directory).text)
shutil.copy(directory / "current.key", directory / "own.key")
run_command(*arguments, directory=directory, check=True)
has_current_key = (directory / "nodes/n0/api.key").read_bytes() == (directory / "current.key").read_bytes()
report_result(not has_current_key, f"nodes/n0/api.key is the certificate's key: {has_current_key}")
