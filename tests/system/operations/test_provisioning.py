"""Site lists and repeated runs of `moefed cluster provision`."""

import re
import subprocess
import tomllib

from system.harness import create_directory, run_command


def test_repeated_provisioning_keeps_privacy_mode():
    """Regression: after a failed `cluster provision --privacy consortium`, the repeated command succeeds with
    differential kits.

    The first run fails because the files of `[api_certificate]` do not exist yet.
    """
    directory = create_directory()
    (directory / "sites.csv").write_text("site\ns0\n")
    description = 'format = 1\nsites_file = "sites.csv"\n'
    description += '[api_certificate]\ncertificate_file = "api.pem"\nkey_file = "api.key"\nca = "system"\n'
    for index in range(3):
        description += f'[[nodes]]\nname = "n{index}"\n'
        description += f'api_address = "127.0.0.1:{23000 + index}"\npeer_address = "127.0.0.1:{23010 + index}"\n'
    (directory / "cluster.toml").write_text(description)
    arguments = ("cluster", "provision", "--description", "cluster.toml", "--privacy", "consortium")
    failure = run_command(*arguments, directory=directory)
    print(failure.text)
    assert failure.returncode != 0, "expected a failure without api.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.pem -subj /CN=moefed"
    command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    print(run_command(*arguments, directory=directory, check=True).text)
    mode = tomllib.loads((directory / "sites/s0.toml").read_text()).get("privacy", {}).get("mode", "differential")
    assert mode == "consortium", f"the kit's mode is {mode}, expected consortium"


def provision_sites(site_list):
    """Returns the result of `cluster provision` for the CSV text `site_list`, and the names of the kits."""
    directory = create_directory()
    (directory / "sites.csv").write_bytes(site_list.encode())
    description = 'format = 1\nsites_file = "sites.csv"\n'
    for index in range(3):
        description += f'[[nodes]]\nname = "n{index}"\n'
        description += f'api_address = "127.0.0.1:{23000 + index}"\npeer_address = "127.0.0.1:{23010 + index}"\n'
    (directory / "cluster.toml").write_text(description)
    result = run_command("cluster", "provision", "--description", "cluster.toml", directory=directory)
    print(result.text)
    return result, sorted(path.stem for path in directory.glob("sites/*.toml"))


def test_error_for_site_name_has_right_line_with_crlf():
    """Regression: the error for an invalid site name gives a wrong line if the CSV file has CRLF line endings, as
    spreadsheets write.
    """
    line_ending = "\r\n"
    result, _ = provision_sites(line_ending.join(["site", "s0", "s1", "st marys", ""]))
    assert result.returncode == 2, result.text
    assert "line 4:" in result.text, f"the name on line 4 gives: {result.text[result.text.rfind('line ') :]}"


def test_unusual_site_list_gives_no_wrong_sites():
    """Regression: Provisioning exits 0 with wrong sites if a comment row lists the columns, or an ignored column has an
    unclosed quote.
    """
    comment = "# Columns: site, name, city"
    hospital = '"St. Mary'
    site_lists = {
        "comment": f"{comment}\nsite,hospital,city\ns0,Lakeside,Ashford\ns1,Hillcrest,Calder\n",
        "quote": f"site,hospital,city\ns0,{hospital},Ashford\ns1,Hillcrest,Calder\n",
    }
    wrong_names = {}
    for case, site_list in site_lists.items():
        result, names = provision_sites(site_list)
        assert result.returncode in (0, 2), result.text
        if result.returncode == 0 and names != ["s0", "s1"]:
            wrong_names[case] = names
    assert not wrong_names, f"site lists that gave other kits than s0 and s1: {wrong_names}"


DESCRIPTION = 'format = 1\nsites_file = "sites.csv"\n' + "".join(
    f'[[nodes]]\nname = "n{index}"\napi_address = "127.0.0.1:2400{index}"\npeer_address = "127.0.0.1:2401{index}"\n'
    for index in range(3)
)


def test_comment_row_of_site_list_is_no_header():
    """Regression: a comment row of the site list is taken for its header, so another column's values become the sites.

    The comment is an earlier header that was commented out.
    """

    def provision_sites(site_list):
        """Return the result of `cluster provision` for the CSV text `site_list`, and the names of its kits."""
        directory = create_directory()
        (directory / "cluster.toml").write_text(DESCRIPTION)
        (directory / "sites.csv").write_bytes(site_list.encode())
        result = run_command("cluster", "provision", "--description", "cluster.toml", directory=directory)
        return result, sorted(path.stem for path in directory.glob("sites/*.toml"))

    comment = "# hospital,site\n"
    result, names = provision_sites(
        f"{comment}hospital,city,site\nNorth General,Calder,north\nLakeside,Ashford,lakeside\n"
    )
    assert names == ["lakeside", "north"], (
        f"provisioning exited with {result.returncode} and wrote the kits {names}, expected lakeside and north"
    )


def test_error_in_site_list_has_right_line_after_empty_rows():
    """Regression: an error in a site list with CRLF line endings or empty rows names the wrong line."""

    def provision_sites(site_list):
        """Return the result of `cluster provision` for the CSV text `site_list`, and the names of its kits."""
        directory = create_directory()
        (directory / "cluster.toml").write_text(DESCRIPTION)
        (directory / "sites.csv").write_bytes(site_list.encode())
        result = run_command("cluster", "provision", "--description", "cluster.toml", directory=directory)
        return result, sorted(path.stem for path in directory.glob("sites/*.toml"))

    rows = ["site", "a", "b", "invalid name", ""]
    site_lists = ["\r\n".join(rows), "site\n\n\ninvalid name\n"]
    line_numbers = [int(re.search(r"line (\d+)", provision_sites(text)[0].text)[1]) for text in site_lists]
    assert set(line_numbers) == {4}, f"the errors name the lines {line_numbers}, expected line 4"


def test_unclosed_quote_drops_no_site_silently():
    """Regression: an unclosed quote in an ignored column of the site list silently drops the following rows.

    A refusal of the file also passes.
    """

    def provision_sites(site_list):
        """Return the result of `cluster provision` for the CSV text `site_list`, and the names of its kits."""
        directory = create_directory()
        (directory / "cluster.toml").write_text(DESCRIPTION)
        (directory / "sites.csv").write_bytes(site_list.encode())
        result = run_command("cluster", "provision", "--description", "cluster.toml", directory=directory)
        return result, sorted(path.stem for path in directory.glob("sites/*.toml"))

    closing_quote = ""
    result, names = provision_sites(
        f'site,hospital\na,"Lakeside, East Wing{closing_quote}\nb,North General\nc,"Hillcrest, West"\nd,South General\n'
    )
    is_refused = result.returncode == 2 and "line" in result.text
    assert is_refused or names == ["a", "b", "c", "d"], (
        f"provisioning exited with {result.returncode} and wrote the kits {names}, expected a, b, c and d, or an error"
    )
