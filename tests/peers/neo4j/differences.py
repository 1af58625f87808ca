"""Every accepted difference between epochgraph and Neo4j 5.26.

In the data model, `id` is a property, so Neo4j gets it as one. Nodes and edges sort differently, so
queries sort them by their properties. Queries avoid the features that epochgraph refuses as
unsupported, comparisons that it refuses as typing errors, comparisons of one instant in two time
zones, which are equal only in epochgraph, and a WITH without grouping keys in a subquery
expression. Every other difference has one of two forms:

- A pair of spellings. Neo4j runs an expression that means what epochgraph documents, and the
  results are still compared.
- An entry of DIFFERENCES, which accepts a disagreement. Each run reports how often it did.
"""

import json
import re
from ast import literal_eval
from dataclasses import dataclass
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Callable

from peers.neo4j.scopes import Scope

SPELLINGS = re.compile("«([^«»¦]*)¦([^«»¦]*)»")

DURATION = re.compile('"P{0}Y)?{0}M)?{0}D)?(?:T{0}H)?{0}M)?{0}S)?)?"'.format(r"(?:([-\d.]+)"))
DATETIME_RESULT = re.compile(r'\[\["(\d{4}-\d\d-\d\dT[\d:.]+Z)"]]')
SECONDS_PER_UNIT = [31_556_952, 2_629_746, 86_400, 3600, 60, 1]
SHORTEST_PATH_BESIDE_EDGE = re.compile(
    r"MATCH (?P<path>\w+) = (?P<function>\w+)\((?P<start>\([^*]*\))(?P<edge><?-\[[^]]*]->?)"
    r"(?P<end>\([^*]*\))\), (?P<start_name>\(\w+\))-\[(?P<other>\w+)]-(?P<end_name>\(\w+\)) "
    r"(?P<where>WHERE .*)"
)


def join_spellings(epochgraph_text: str, neo4j_text: str) -> str:
    return f"«{epochgraph_text}¦{neo4j_text}»"


def select_spelling(text: str, for_neo4j: bool) -> str:
    while "«" in text:
        text = SPELLINGS.sub(r"\2" if for_neo4j else r"\1", text)
    if not for_neo4j:
        return text
    # Neo4j may take count(r.x) from its statistics, which include the edges without x.
    text = re.sub(r"\bcount\((r\d*\.\w+)\)", r"count(coalesce(\1))", text)
    if " {." in text:
        # Neo4j's default runtime returns wrong values for some map projections.
        return "CYPHER runtime=legacy " + text
    return text


# The current time is the epoch's timestamp.
CURRENT_DATETIME = join_spellings("datetime()", "datetime({epochMillis: $now})")
CURRENT_TIMESTAMP = join_spellings("timestamp()", "$now")
# `<` compares durations by their length. In Neo4j it is null.
DURATION_LENGTH = join_spellings("", ".milliseconds")


def hide_from_neo4j_planner(expression: str) -> str:
    """Neo4j turns the index of `COLLECT {...}[-1]` into a LIMIT, and returns null."""
    return join_spellings("", "coalesce(") + expression + join_spellings("", ")")


def format_call_header(scope: Scope) -> str:
    """In Neo4j, `CALL (*)` inside a subquery expression omits the variables of the outer query."""
    names = dict.fromkeys(variable.name for variable in scope.outer_variables + scope.variables)
    return f"CALL ({', '.join(names)}) {{ "


def spell_match(clause: str, new_names: list[str], scope: Scope) -> str:
    """A shortest path avoids the edges of its clause's other patterns. In Neo4j it does not."""
    match = SHORTEST_PATH_BESIDE_EDGE.fullmatch(clause)
    if not match:
        return clause
    neo4j_text = format_call_header(scope) + match.expand(
        r"MATCH \g<start>-[\g<other>]-\g<end> WITH * SKIP 0 "
        r"MATCH \g<path> = \g<function>(\g<start_name>\g<edge>\g<end_name>) \g<where> "
        r"AND all(e IN relationships(\g<path>) WHERE e <> \g<other>)"
    )
    return join_spellings(clause, f"{neo4j_text} RETURN {', '.join(new_names)} }}")


def spell_optional_match(clause: str, new_names: list[str], scope: Scope) -> str:
    """Neo4j runs the equivalent OPTIONAL CALL where its OPTIONAL MATCH has one of these defects:

    - A predicate with a COUNT {} of 0 drops the row.
    - A path of one bound node is not null when the match fails.
    - After a first clause that matches nothing, a sort key such as coalesce(n.x, 1) is null.
    """
    is_first = not scope.variables and not scope.outer_variables
    has_defect = is_first or re.search(r"COUNT {|path\d+ = \([^()]*\)(?![-<])", clause)
    if not has_defect or not new_names or not clause.startswith("MATCH"):
        return "OPTIONAL " + clause
    suffix = join_spellings("", f" RETURN {', '.join(new_names)} }}")
    return "OPTIONAL " + join_spellings("", format_call_header(scope)) + clause + suffix


@dataclass(frozen=True)
class Difference:
    """Applies if each regular expression is found in its text."""

    description: str
    query: str = ""  # With the JSON of each parameter in place of its name.
    neo4j: str = ""  # The JSON of the rows, or the error.
    epochgraph: str = r"^\["  # The same. An error is accepted only where it is named.
    are_equivalent: Callable[[str, str], bool] | None = None  # A further test of those two texts.
    is_query_affected: Callable[[str], bool] | None = None  # A further test of the query.


def has_reversed_range(query: str) -> bool:
    """Whether a range() ends less than one step before its start."""
    calls = re.findall(r"range\({0}, {0}, {0}\)".format(r"\(?(-?\d+)\)?"), query)
    arguments = [map(int, call) for call in calls]
    return any(step != 0 and -1 < (end - start) / step < 0 for start, end, step in arguments)


def trims_whole_string(query: str) -> bool:
    calls = re.findall(r"rtrim\({0}, {0}\)".format(r"""\(?("[^"]*"|'[^']*')\)?"""), query)
    return any(set(literal_eval(text)) <= set(literal_eval(trimmed)) for text, trimmed in calls)


def are_times_equal(first: str, second: str) -> bool:
    def remove_zeros(text: str) -> str:
        return re.sub(r"(\d\d:\d\d):00(?![.:]\d)|(\.\d+?)0+(?!\d)", r"\1\2", text)

    return remove_zeros(first) == remove_zeros(second)


def compute_duration_lengths(text: str) -> list[Decimal]:
    """Returns the seconds of each duration in `text`, with months of average length."""
    return [
        sum(Decimal(count or 0) * unit for count, unit in zip(counts, SECONDS_PER_UNIT))
        for counts in DURATION.findall(text)
    ]


def are_durations_close(first: str, second: str) -> bool:
    first_lengths, second_lengths = map(compute_duration_lengths, (first, second))
    errors = [abs(left - right) for left, right in zip(first_lengths, second_lengths)]
    return len(first_lengths) == len(second_lengths) > 0 and max(errors) <= Decimal("1e-6")


def is_merged_by_neo4j(kept: object, other: object) -> bool:
    """Neo4j looks up only the keys of one map in the other, and takes an absent key for null."""
    if isinstance(kept, dict) and isinstance(other, dict) and len(kept) == len(other):
        return all(is_merged_by_neo4j(value, other.get(key)) for key, value in kept.items())
    if isinstance(kept, list) and isinstance(other, list) and len(kept) == len(other):
        return all(map(is_merged_by_neo4j, kept, other))
    return kept == other


def are_only_merged_maps_missing(neo4j_text: str, epochgraph_text: str) -> bool:
    kept_rows, rows = json.loads(neo4j_text), json.loads(epochgraph_text)
    missing_rows = [row for row in rows if row not in kept_rows]
    return (
        0 < len(missing_rows) == len(rows) - len(kept_rows)
        and all(row in rows for row in kept_rows)
        and all(any(is_merged_by_neo4j(kept, row) for kept in kept_rows) for row in missing_rows)
    )


def differ_by_one(first: str, second: str) -> bool:
    """Whether the digits of two results, read as one integer, are adjacent."""
    first_digits, second_digits = (re.sub(r"\D", "", text) or "0" for text in (first, second))
    return abs(int(first_digits) - int(second_digits)) == 1


def differ_by_one_hour(neo4j_text: str, epochgraph_text: str) -> bool:
    """Accepts any value that is computed from the datetime."""
    matches = [DATETIME_RESULT.match(text) for text in (neo4j_text, epochgraph_text)]
    times = [datetime.fromisoformat(match[1]) for match in matches if match]
    return not times or (len(times) == 2 and times[1] - times[0] == timedelta(hours=1))


ROWS, NULL, BOOLEAN = r"^\[", r"^\[\[null]]", r"^\[\[(true|false)]]"
DIFFERENCES = [
    # Errors that epochgraph adds.
    Difference(
        "a property that the variable's labels or types do not declare is an error",
        epochgraph='the property "[bg]" is not declared for the (label "C"|type "Q")',
    ),
    Difference(
        "comparing an int id with a fraction for equality is an error",
        query=r"\.id\b",
        epochgraph="always INTEGER, but is compared with .* FLOAT",
    ),
    Difference(
        "an edge variable that occurs twice in one MATCH is an error, as the TCK requires",
        query=r"\[(r\d+)].*\[\1]",
        epochgraph="occurs twice in one MATCH",
    ),
    Difference(
        "an invalid constant is an error even if the result does not depend on it",
        query=r"^RETURN .* (IN|AND|OR) ",
        neo4j=r"^\[\[(true|false|null)]]",
        epochgraph="the temporal field|is not an ISO 8601",
    ),
    Difference(
        "a negative offset or length is an error even for the empty string",
        query=r"^RETURN .*(substring|left|right)\(.*, \(?-\d",
        epochgraph=r"of (substring|left|right)\(\) must not be negative",
    ),
    Difference(
        "(?i) before a letter outside ASCII is an error; Java ignores the flag for that letter",
        query=r"\(\?i\)(É|\\u00c9)",
        epochgraph="applies only to ASCII",
    ),
    Difference(
        "`<` on a constant duration with months is an error; in Neo4j it is null",
        query=r"^RETURN .*duration\(+.P[-\d.]+[-YM]",
        neo4j=NULL,
        epochgraph="has no fixed length to compare",
    ),
    # Numbers and maps.
    Difference(
        "the negation of 0.0 is -0.0, and either zero may be the minimum or maximum of both",
        query=r"^RETURN .*(-0\.0.*min\(x\)|\(-\D)",
        are_equivalent=lambda *texts: len({text.replace("-0.0", "0.0") for text in texts}) == 1,
    ),
    Difference(
        "toInteger() of NaN is not 0",
        query=r"^RETURN .*toInteger\w*\(+(sqrt\(+-|.* [/%] )",
        neo4j=r"^\[\[0]]",
        epochgraph=f"{NULL}|NaN",
    ),
    Difference(
        "`<` between maps is null; openCypher leaves their order unspecified",
        query=r"^RETURN .*} [<>]=? {",
        neo4j=ROWS,
        epochgraph=r"^\[.*null",
    ),
    Difference(
        "abs() of the lowest integer, or its division by -1, overflows; Neo4j's result is negative",
        query=r"^RETURN .*(abs\(+-9223372036854775808|-9223372036854775808\)? / \(?-1\b)",
        epochgraph="integer overflow",
    ),
    Difference(
        "round() and toInteger() do not clamp a float to the range of integers",
        query=r"^RETURN .*(round|toInteger\w*)\(.*(e\+?(19|21|308|400)|9.223372036854776e)"
        r"|^RETURN .*toInteger\w*\((ceil|floor|round|toFloat)\D*9223372036854775807",
        neo4j=r"^\[.*(922337203685477|e\+(18|19))",
        epochgraph=f"{ROWS}|integer overflow",
    ),
    Difference(
        "a float divided by the integer 0 is infinite or NaN; in Neo4j only if both are literals",
        query=r"^RETURN .*\d[.e].* / ",
        neo4j="/ by zero",
        epochgraph=r"^\[.*(Infinity|NaN|true|false)",
    ),
    Difference(
        "null divided by 0 is null",
        query=r"^RETURN .*null.* / ",
        neo4j="/ by zero",
        epochgraph=NULL,
    ),
    Difference(
        "percentileCont() always returns a float",
        query=r"percentileCont\(",
        neo4j=ROWS,
        epochgraph=ROWS,
        are_equivalent=lambda first, second: json.loads(first) == json.loads(second),
    ),
    Difference(
        "the text of a number may have spaces around it, but not Java's suffixes d and f",
        query=r"""^RETURN .*to(Float|Integer)\w*\(+["'](1[df ]| 1)["']""",
        are_equivalent=lambda first, second: first.count("null") != second.count("null"),
    ),
    Difference(
        "a whole float in a parameter counts as an integer",
        neo4j="toBoolean.*got: Double",
        query=r"toBoolean\(-?\d+\.0\)",
    ),
    # Time.
    Difference(
        "epochSeconds before 1970 rounds down; in Neo4j toward zero",
        query=r"^RETURN .*(1900-02-28|1969-12-31|epochMillis: \(?-).*\.epochSeconds",
        are_equivalent=differ_by_one,
    ),
    Difference(
        "toString() omits zero seconds and writes three fractional digits, as the TCK requires",
        query="toString",
        are_equivalent=are_times_equal,
    ),
    Difference(
        "that also changes what is computed from the text of a time",
        query=r"^RETURN .*(size|char_length|reverse|left|right|substring|replace|split|trim)"
        r"\(toString(OrNull)?\(+(local)?(date)?time\b",
        neo4j=ROWS,
        epochgraph=ROWS,
    ),
    Difference(
        "a year is from 1 to 9999",
        neo4j=r'^\[\["[+-]\d{4}',
        epochgraph="outside the years 1 to 9999",
    ),
    Difference(
        "the time zone UTC is the offset Z", query=r"^RETURN .*UTC", neo4j="UTC", epochgraph=ROWS
    ),
    Difference(
        "each component of a duration is scaled exactly; Neo4j rounds, and carries between them",
        query=r"^RETURN .*duration.*(\) [*/] |avg\()",
        are_equivalent=are_durations_close,
    ),
    Difference(
        "that changes a field of a scaled duration, or its sum with a datetime, by one unit",
        query=r"^RETURN .*duration\(.*\) [*/] \(?[-\d.]+\)+[.)]",
        neo4j=ROWS,
        are_equivalent=differ_by_one,
    ),
    Difference(
        "truncating or converting a time in a repeated hour keeps it; Neo4j moves it back an hour",
        query=r"^RETURN .*(truncate\(|{datetime: ).*2026-11-01T01:30:00-05:00",
        neo4j=ROWS,
        are_equivalent=differ_by_one_hour,
    ),
    Difference(
        "the times 12:00+05:30 and 01:30-05:00 are equal, because they are the same instant",
        query=r"^RETURN (?=.*T12:00:00\+05:30)(?=.*T01:30:00-05:00).*\btime\(.* [<>=]+ ",
        neo4j=BOOLEAN,
        epochgraph=BOOLEAN,
    ),
    # Inputs that only Neo4j refuses.
    Difference("a list index may exceed 32 bits", neo4j="Expected an integer between -2147483648"),
    Difference(
        "a null operand gives null, whatever the other operand",
        query=r"^RETURN .*null",
        neo4j="Type mismatch|NO_VALUE",
        epochgraph=NULL,
    ),
    Difference(
        "`+` appends a boolean or a temporal value to a string",
        query=r"^RETURN .* \+ ",
        neo4j="String.* but was (Boolean|DateTime|Duration)|List<T> but was String",
    ),
    Difference(
        "a date counts as midnight when it is truncated to a unit of time",
        neo4j="Cannot truncate .* with a time based unit",
    ),
    Difference("a map key may be empty", neo4j="'' is not a valid token name"),
    Difference(
        "two times of day are 0 days and 0 months apart",
        query=r"^RETURN .*duration\.in(Days|Months)\(",
        neo4j="Unsupported unit",
    ),
    # Defects of Neo4j.
    Difference("an empty separator does not divide a surrogate pair", neo4j=r"\\ud83d(?!\\ude00)"),
    Difference(
        "a bound edge matches (n)-[r]->(n) only if it is a loop",
        query=r"\[(r\d+)\b.* { \((n\d+)[^()]*\)-\[\1]->\(\2\) }",
    ),
    Difference(
        "-0.0 is not less than 0; Neo4j's parameters are both equal and ordered",
        query=r"^RETURN (?=.*-0\.0)\(*-?0(\.0)?\)? [<>]=? \(?-?0(\.0)?\)* AS v$",
        neo4j=BOOLEAN,
        epochgraph=BOOLEAN,
    ),
    Difference(
        "range() with a step that leads away from its end is empty; Neo4j may return the start",
        query="^RETURN",
        neo4j=ROWS,
        is_query_affected=has_reversed_range,
    ),
    Difference(
        "maps with different keys are distinct, even if the keys that one lacks are null",
        query=r"{b: null}, {a: .*count\(DISTINCT x\)",
        neo4j=r"null}, 1]",
        epochgraph=r"null}, 2]",
    ),
    Difference(
        "DISTINCT and UNION keep maps with different keys, even if those of one have null values",
        query=r"^(?=.*{\w+: ).*\b(UNION(?! ALL)|DISTINCT)",
        neo4j=r'^\[.*": null',
        epochgraph=ROWS,
        are_equivalent=are_only_merged_maps_missing,
    ),
    Difference(
        "rtrim() removes the first character too",
        query="^RETURN",
        neo4j=ROWS,
        is_query_affected=trims_whole_string,
    ),
]


def find_difference(query: str, params: dict, expected: dict, actual: dict) -> Difference | None:
    query = query.replace("-$", "- $")  # Distinguishes a negation from a negative number.
    texts = [re.sub(r"\$(\w+)", lambda match: json.dumps(params.get(match[1])), query)]
    texts += [reply.get("error") or json.dumps(reply["rows"]) for reply in (expected, actual)]
    for difference in DIFFERENCES:
        if difference.is_query_affected and not difference.is_query_affected(texts[0]):
            continue
        if all(map(re.search, (difference.query, difference.neo4j, difference.epochgraph), texts)):
            if difference.are_equivalent is None or difference.are_equivalent(*texts[1:]):
                return difference
    return None
