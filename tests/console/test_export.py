"""The console's CSV and JSON downloads."""

import csv
import io
import json

from harness.console_graph import MARKUP, MAX_INTEGER

ESCAPED_TEXTS = ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", "\r=1", "  =1", "\uff1d1", "'quoted"]
PLAIN_TEXTS = ['a",=1+1,"b', "two\r\n=lines", MARKUP, "\u05d0\u202e\U0001f4b3", "a-b"]
NUMBERS = [MAX_INTEGER, -MAX_INTEGER, 2**53 + 1, -0.5]
VALUES = ESCAPED_TEXTS + PLAIN_TEXTS + NUMBERS + list(range(250)) + [None]
QUERY = "UNWIND $values AS value\nRETURN value AS `=value`, true AS constant"


def download_result(page, output_directory, extension: str) -> tuple[int, bytes]:
    page.run_query(QUERY, json.dumps({"values": VALUES}))
    page.run_query("RETURN an invalid query")
    epoch = page.get_epoch("#result-label")
    path = output_directory / f"result-epoch-{epoch}.{extension}"
    return epoch, page.download_file(f"#export-{extension}", path)


def test_json_has_the_query_the_epoch_and_exact_values(page, tmp_path):
    epoch, content = download_result(page, tmp_path, "json")
    result = json.loads(content)
    assert result.pop("epoch_time") in page.find_element("#result-label").get_attribute("title")
    assert result == {
        "query": QUERY,
        "params": {"values": VALUES},
        "epoch": epoch,
        "columns": ["=value", "constant"],
        "rows": [[value, True] for value in VALUES],
    }


def test_csv_has_the_query_the_epoch_and_no_formulas(page, tmp_path):
    epoch, content = download_result(page, tmp_path, "csv")
    records = list(csv.reader(io.StringIO(content.decode("utf-8-sig"), newline="")))
    metadata = dict(records[:4])
    assert (metadata["query"], metadata["epoch"]) == (QUERY, str(epoch))
    assert json.loads(metadata["params"]) == {"values": VALUES}
    assert records[4:6] == [[], ["'=value", "constant"]]
    expected_fields = [f"'{text}" for text in ESCAPED_TEXTS]
    expected_fields += [str(value) for value in VALUES[len(ESCAPED_TEXTS) : -1]] + [""]
    assert records[6:] == [[field, "true"] for field in expected_fields]
