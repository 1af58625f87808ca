"""Every accepted difference between epochgraph and Neo4j 5.26.

In the data model, `id` is a property, so Neo4j gets it as one. Nodes and edges sort differently, so
queries sort them by their properties. Queries avoid the features that epochgraph refuses as
unsupported, comparisons that it refuses as typing errors, and comparisons of one instant in two
time zones, which are equal only in epochgraph. Every other difference has one of two forms:

- A pair of spellings. Neo4j runs an expression that means what epochgraph documents, and the
  results are still compared.
- An entry of DIFFERENCES, which accepts a disagreement. Each run reports how often it did.
"""

import json
import re
from dataclasses import dataclass
from decimal import Decimal
from typing import Callable

SPELLINGS = re.compile("«([^«»¦]*)¦([^«»¦]*)»")

DURATION = re.compile('"P{0}Y)?{0}M)?{0}D)?(?:T{0}H)?{0}M)?{0}S)?)?"'.format(r"(?:([-\d.]+)"))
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
    if for_neo4j and "CASE" in text and " {." in text:
        # Neo4j's default runtime returns wrong values for a map projection inside CASE.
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


def spell_match(clause: str, new_names: list[str]) -> str:
    """A shortest path avoids the edges of its clause's other patterns. In Neo4j it does not."""
    match = SHORTEST_PATH_BESIDE_EDGE.fullmatch(clause)
    if not match:
        return clause
    neo4j_text = match.expand(
        r"CALL (*) { MATCH \g<start>-[\g<other>]-\g<end> WITH * SKIP 0 "
        r"MATCH \g<path> = \g<function>(\g<start_name>\g<edge>\g<end_name>) \g<where> "
        r"AND all(e IN relationships(\g<path>) WHERE e <> \g<other>)"
    )
    return join_spellings(clause, f"{neo4j_text} RETURN {', '.join(new_names)} }}")


def spell_optional_match(clause: str, new_names: list[str], is_first: bool) -> str:
    """Neo4j runs the equivalent OPTIONAL CALL where its OPTIONAL MATCH has one of these defects:

    - A predicate with a COUNT {} of 0 drops the row.
    - A path of one bound node is not null when the match fails.
    - After a first clause that matches nothing, a sort key such as coalesce(n.x, 1) is null.
    """
    has_defect = is_first or re.search(r"COUNT {|path\d+ = \([^()]*\)(?![-<])", clause)
    if not has_defect or not new_names or not clause.startswith("MATCH"):
        return "OPTIONAL " + clause
    suffix = join_spellings("", f" RETURN {', '.join(new_names)} }}")
    return "OPTIONAL " + join_spellings("", "CALL (*) { ") + clause + suffix


@dataclass(frozen=True)
class Difference:
    """Applies if each regular expression is found in its text."""

    description: str
    query: str = ""  # With the JSON of each parameter in place of its name.
    neo4j: str = ""  # The JSON of the rows, or the error.
    epochgraph: str = ""
    are_equivalent: Callable[[str, str], bool] | None = None  # A further test of those two texts.


def are_times_equal(first: str, second: str) -> bool:
    def remove_zeros(text: str) -> str:
        return re.sub(r"(\d\d:\d\d):00(?![.:])|(\.\d+?)0+\b", r"\1\2", text)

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


ERROR, ROWS, NULL = r"^\w", r"^\[", r"^\[\[null]]"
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
        query="^RETURN",
        epochgraph=r"of (substring|left|right)\(\) must not be negative",
    ),
    Difference(
        "(?i) before a letter outside ASCII is an error; Java ignores the flag for that letter",
        epochgraph="applies only to ASCII",
    ),
    # Numbers and maps.
    Difference(
        "the negation of 0.0 is -0.0, and either zero may be the minimum or maximum of both",
        query=r"^RETURN .*(-0\.0|\(-\D)",
        are_equivalent=lambda *texts: len({text.replace("-0.0", "0.0") for text in texts}) == 1,
    ),
    Difference(
        "toInteger() of NaN is not 0",
        query=r"^RETURN .*toInteger\w*\(+(sqrt\(+-|.* [/%] )",
        epochgraph="null|EVALUATION_ERROR",
    ),
    Difference(
        "`<` between maps is null; openCypher leaves their order unspecified",
        query=r"^RETURN .*} [<>]=? {",
    ),
    Difference(
        "abs() of the lowest integer overflows; Neo4j returns a negative number",
        query=r"^RETURN .*abs\(+-9223372036854775808",
        epochgraph="integer overflow",
    ),
    Difference(
        "round() and toInteger() do not clamp a float to the range of integers",
        query=r"^RETURN .*(round|toInteger\w*)\(.*(e\+?(19|21|308|400)|9.223372036854776e)"
        r"|^RETURN .*toInteger\w*\((ceil|floor|round|toFloat)\D*9223372036854775807",
    ),
    Difference(
        "a float divided by the integer 0 is infinite or NaN; in Neo4j only if both are literals",
        query=r"^RETURN .*\d[.e].* / ",
        neo4j="/ by zero",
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
    ),
    Difference(
        "toString() omits zero seconds and writes three fractional digits, as the TCK requires",
        query="toString",
        are_equivalent=are_times_equal,
    ),
    Difference(
        "the time zone UTC is the offset Z", query=r"^RETURN .*UTC", neo4j="UTC", epochgraph=ROWS
    ),
    Difference(
        "each component of a duration is scaled exactly; Neo4j rounds, and carries between them",
        query=r"^RETURN .*( [*/] |avg\()",
        are_equivalent=are_durations_close,
    ),
    Difference(
        "truncating or converting a time in a repeated hour keeps it; Neo4j moves it back an hour",
        query=r"^RETURN .*(truncate\(|{datetime: ).*2026-11-01T01:30:00-05:00",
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
    Difference("a map key may be empty", neo4j="'' is not a valid token name"),
    Difference("two times of day are 0 days and 0 months apart", neo4j="Unsupported unit"),
    # Defects of Neo4j.
    Difference("an empty separator does not divide a surrogate pair", neo4j=r"\\ud83d(?!\\ude00)"),
    Difference(
        "a bound edge matches (n)-[r]->(n) only if it is a loop",
        query=r"\[(r\d+)\b.* { \((n\d+)[^()]*\)-\[\1]->\(\2\) }",
    ),
    Difference(
        "in a correlated subquery, a WITH that only aggregates returns a row for empty input",
        query=r"COUNT { MATCH .* WHERE \(NOT true\) WITH collect\(",
    ),
    Difference(
        "range() with a step that leads away from its end is empty; Neo4j may return the start",
        query=r"^RETURN .*range\(\(?-?\d+\)?, \(?-?\d+\)?, \(?(-?[235]|12|30)",
        neo4j=ROWS,
    ),
    Difference(
        "maps with different keys are distinct, even if the keys that one lacks are null",
        query=r"{b: null}, {a: .*count\(DISTINCT x\)",
        neo4j=r"null}, 1]",
        epochgraph=r"null}, 2]",
    ),
    Difference("rtrim() removes the first character too", query=r"""^RETURN .*rtrim\(.*["')], """),
]


def find_difference(query: str, params: dict, expected: dict, actual: dict) -> Difference | None:
    texts = [re.sub(r"\$(\w+)", lambda match: json.dumps(params.get(match[1])), query)]
    texts += [reply.get("error") or json.dumps(reply["rows"]) for reply in (expected, actual)]
    for difference in DIFFERENCES:
        if all(map(re.search, (difference.query, difference.neo4j, difference.epochgraph), texts)):
            return difference
    return None
