"""A directory as people save it gives the same cases as a clean one, or an error that names the cause."""

import numpy as np
import pytest
import torch
from PIL import ExifTags, Image

from examples.clinical.cases import MAX_TEXT_BYTES, CaseError, read_cases
from examples.clinical.synthetic import write_synthetic_site

IMAGE = "images/synthetic-00001.png"
NOTE = "notes/synthetic-00001.txt"


@pytest.fixture
def directory(tmp_path):
    write_synthetic_site(tmp_path, site_index=0, case_count=4)
    return tmp_path


def save_as_spreadsheet(directory):
    rows = [line.split(",") for line in (directory / "labels.csv").read_text().splitlines()]
    lines = [f'ward; "{label.title()}"; {name.upper()} ' for name, label in [rows[0], *reversed(rows[1:])]]
    (directory / "labels.csv").write_text("\r\n".join([*lines, ";;", "", ""]), encoding="utf-8-sig")


def save_note_as_utf16(directory):
    (directory / NOTE).write_text((directory / NOTE).read_text().upper(), encoding="utf-16", newline="\r\n")


def add_unrelated_files(directory):
    for name in (".DS_Store", "Thumbs.db", "._synthetic-00001.png", "synthetic-00001.xmp", "unlisted.png"):
        (directory / "images" / name).write_bytes(b"\0")


def save_image_as_rgba_with_uppercase_name(directory):
    Image.open(directory / IMAGE).convert("RGBA").save(directory / "images/SYNTHETIC-00001.TIF")
    (directory / IMAGE).unlink()


def save_image_with_16_bits(directory):
    Image.fromarray(np.array(Image.open(directory / IMAGE)).astype(np.uint16) * 257).save(directory / IMAGE)


def save_image_with_exif_rotation(directory):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    Image.open(directory / IMAGE).rotate(90).save(directory / IMAGE, exif=exif)


@pytest.mark.parametrize(
    "edit_directory",
    [
        save_as_spreadsheet,
        save_note_as_utf16,
        add_unrelated_files,
        save_image_as_rgba_with_uppercase_name,
        save_image_with_16_bits,
        save_image_with_exif_rotation,
    ],
)
def test_saved_variant_gives_the_same_cases(directory, edit_directory):
    expected = read_cases(directory)
    edit_directory(directory)
    actual = read_cases(directory)
    assert actual.names == expected.names
    torch.testing.assert_close(vars(actual) | {"names": None}, vars(expected) | {"names": None})


@pytest.mark.parametrize(
    ("name", "contents", "expected_message"),
    [
        ("labels.csv", None, "cannot read .*labels.csv: No such file"),
        ("labels.csv", b"", "must name the columns 'case' and 'label'"),
        ("labels.csv", b"case,label\n", "lists no cases"),
        ("labels.csv", b"case,label\n\na,flu\n", "line 3: label is 'flu', expected one of normal"),
        ("labels.csv", b"case,label\na,normal\nA,nodule\n", "line 3: case 'a' is listed twice"),
        ("labels.csv", b"case,label\n,normal\n", "line 2: the case is empty"),
        (NOTE, "fièvre".encode("cp1252"), "00001.txt is not UTF-8"),
        (NOTE, "fever".encode("utf-16-le"), "00001.txt is not UTF-8"),
        (NOTE, b" \r\n", "00001.txt has no words"),
        pytest.param(NOTE, b"a" * (MAX_TEXT_BYTES + 1), "00001.txt exceeds the limit", id="large note"),
        (IMAGE, None, "case 'synthetic-00001' needs one file of type .png.*found none"),
        (IMAGE, b"\x89PNG\r\n\x1a\n", "cannot decode .*00001.png"),
        ("images/synthetic-00001.jpg", b"", "found synthetic-00001.jpg, synthetic-00001.png"),
    ],
)
def test_error_names_the_cause(directory, name, contents, expected_message):
    if contents is None:
        (directory / name).unlink()
    else:
        (directory / name).write_bytes(contents)
    with pytest.raises(CaseError, match=expected_message):
        read_cases(directory)


@pytest.mark.parametrize(("side_pixels", "expected_message"), [(8, "is blank"), (8001, "the limit is 64000000 pixels")])
def test_blank_or_oversized_image_is_refused(directory, side_pixels, expected_message):
    Image.new("1", (side_pixels, side_pixels)).save(directory / IMAGE)
    with pytest.raises(CaseError, match=expected_message):
        read_cases(directory)
