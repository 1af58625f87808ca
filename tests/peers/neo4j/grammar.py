"""Templates of expressions, by result type. `<name>` stands for an expression of that type.

No template fails for any row, because whether a row's error is reached depends on the plan, and no
result depends on an unspecified order. These types keep it so:

- `multiset_T` is a list in unspecified order.
- `approximate` is a float whose last digits may differ, so it is only returned.
- `extreme` is a number on which arithmetic could overflow.
- `mixed` is a scalar whose type differs between rows.
- `shortest` is any one of the shortest paths.
"""

SCALAR_TYPES = ["int"] * 5 + ["string"] * 3 + ["float", "float", "bool", "datetime", "datetime"]
SCALAR_TYPES += ["extreme", "mixed", "duration"]
ELEMENT_TYPES = ["int"] * 4 + ["string", "string", "float", "datetime", "node", "edge", "mixed"]
PROPERTY_NAMES = {
    "int": "x",
    "float": "f",
    "string": "s",
    "bool": "b",
    "datetime": "t",
    "extreme": "yg",
}

# Alternatives that are expanded at any depth.
TOKENS = {
    "compare": ["=", "<>", "<", "<=", "<=", ">", ">=", ">="],
    "equal": ["=", "<>", "<>"],
    "divisor": ["2", "3", "5", "-2"],
    "index": ["0", "0", "1", "2", "-1", "-2", "9"],
    "length": ["0", "1", "2", "3", "50"],
    "label": ["A", "A", "B", "C", "A|B", "B|C", "!A", "!C"],
    "edge_type": ["E", "P", "Q"],
    "string_test": ["STARTS WITH", "STARTS WITH", "ENDS WITH", "CONTAINS"],
    "regex": ["'a.*'", "'(?i)b.*'", "'[a-c]+'", "'.?'", r"'\\d.*'", "'(ab)*c?'", "'.*[^a]'"],
    "time_field": "year quarter month week day dayOfWeek ordinalDay hour minute second".split(),
    "time_unit": "'year' 'quarter' 'month' 'week' 'day' 'hour' 'minute' 'second'".split(),
    "duration_field": "months days hours minutes minutesOfHour secondsOfMinute".split(),
    "known_datetime": ["coalesce(<datetime>, <constant_datetime>)"],
    "percentile": ["0.0", "0.25", "0.5", "0.9", "1.0"],
    "real_function": "sin cos atan haversin degrees radians".split(),
}

TEMPLATES = {
    "int": [
        "(<int> + <int>)",
        "(<int> - <int>)",
        "(<int> * <divisor> + <int>)",
        "(<int> / <divisor>)",
        "(<int> % <divisor>)",
        "(- <int>)",
        "abs(<int>)",
        "sign(<int>)",
        "toInteger(<float>)",
        "toInteger(left(<string>, 3))",
        "size(<string>)",
        "size(<multiset_U>)",
        "size(<multiset_U>)",
        "length(<path>)",
        "length(<path>)",
        "length(<shortest>)",
        "length(<shortest>)",
        "size(nodes(<shortest>))",
        "<datetime>.<time_field>",
        "<duration>.<duration_field>",
        "datetime({datetime: <known_datetime>, timezone: 'America/Los_Angeles'}).<time_field>",
        "<map>.x",
        "<node>.x",
        "<edge>.x",
        "<edge>.k",
        "<entity>['x']",
        "<reduce>",
        *["<count_subquery>"] * 4,
    ],
    "float": [
        "(<float> + <float>)",
        "(<float> - <int>)",
        "(<int> * <float> + 0.5)",
        "(<float> / 3)",
        "abs(<float>)",
        "floor(<float>)",
        "ceil(abs(<float>))",
        "round(<float>)",
        "sqrt(abs(<float>))",
        "toFloat(<int>)",
    ],
    "approximate": ["<real_function>(<float>)", "log(abs(<float>) + 1)", "(abs(<int>) ^ 1.5)"],
    "extreme": ["<datetime>.epochMillis", "<duration>.milliseconds", "<int>", "<node>.y"],
    "mixed": ["<int>", "<string>", "<bool>", "<datetime>", "<extreme>", "<node>.id", "<node>.id"],
    "string": [
        "(<string> + <string>)",
        "(<string> || <string>)",
        "toUpper(<string>)",
        "toLower(<string>)",
        "trim(<string>)",
        "reverse(<string>)",
        "left(<string>, <length>)",
        "right(<string>, <length>)",
        "substring(<string>, <length>, <length>)",
        "replace(<string>, 'a', <string>)",
        "toString(<int>)",
        "toString(<bool>)",
        "toString(date(<datetime>))",
        "type(<edge>)",
        "labels(<node>)[0]",
        "<map>.s",
        "<node>.s",
    ],
    "bool": [
        *["(<filter>)"] * 8,
        *["(<int> <compare> <int>)"] * 4,
        "(<float> <compare> <float>)",
        "(<int> <compare> <float>)",
        "(<string> <compare> <string>)",
        "(<datetime> <compare> <datetime>)",
        "(<extreme> <compare> <extreme>)",
        "(<bool> <compare> <bool>)",
        "(<duration> <equal> <duration>)",
        "(<elapsed> <compare> <elapsed>)",
        "(<int> <= <int> <compare> <int>)",
        "(<list_int> <equal> <list_int>)",
        "(<node> <equal> <node>)",
        "(<node> <equal> <node>)",
        "(<edge> <equal> <edge>)",
        "(elementId(<node>) <equal> elementId(<node>))",
        "(<bool> AND <bool>)",
        *["(<bool> OR <bool>)"] * 3,
        "(<bool> XOR <bool>)",
        "(<bool> OR <bool> AND NOT <bool>)",
        *["(NOT <bool>)"] * 2,
        "(<U> IS NULL)",
        "(<U> IS NOT NULL)",
        "(<int> IN <multiset_int>)",
        "(<string> IN <multiset_string>)",
        "(<node> IN <multiset_node>)",
        "(<edge> IN <multiset_edge>)",
        "(<string> <string_test> <string>)",
        "(<string> =~ <regex>)",
        "(<node_variable>:<label>)",
        "(type(<edge>) <equal> '<edge_type>')",
        "isEmpty(<multiset_U>)",
        *["<quantifier>"] * 3,
        *["(<count_subquery> <compare> <length>)"] * 2,
        *["<exists_subquery>"] * 5,
    ],
    "datetime": [
        "(<datetime> + <duration>)",
        "(<datetime> - <duration>)",
        "datetime.truncate(<time_unit>, <known_datetime>)",
        "<edge>.t",
    ],
    "duration": [
        "duration.between(<datetime>, <datetime>)",
        "duration.inSeconds(<datetime>, <datetime>)",
        "duration.inDays(<datetime>, <datetime>)",
        "(<duration> + <duration>)",
        "(<duration> * 2)",
        "duration({minutes: coalesce(<int>, 0)})",
    ],
    "node": ["startNode(<edge>)", "endNode(<edge>)", "last(nodes(<shortest>))"],
    "map": [
        "{x: <int>, s: <string>}",
        "{x: <int>, inner: <U>}",
        "properties(<entity>)",
        "<entity> {.*}",
        "<entity> {.x, .s, other: <U>}",
    ],
    "list_int": ["range(<index>, coalesce(<int>, 0) % 4)", "range(5, 0, -2)"],
    "list_string": ["split(<string>, 'b')", "labels(<node>)", "toStringList(<list_int>)"],
    "list_node": ["nodes(<path>)"] * 6,
    "list_edge": ["relationships(<path>)"] * 6,
    "multiset_string": ["keys(<entity>)", "keys(<map>)"],
}

# `T` is the result type, or its element type. `U` is one random element type in each template.
VALUE_TEMPLATES = [
    "coalesce(<T>, <T>)",
    "CASE WHEN <bool> THEN <T> ELSE <T> END",
    "CASE <int> WHEN 1 THEN <T> WHEN <int> THEN <T> END",
]
ELEMENT_TEMPLATES = ["head(<list_T>)", "last(<list_T>)", "<list_T>[<index>]", "nullIf(<T>, <T>)"]
LIST_TEMPLATES = [
    "[<T>, <T>]",
    "[<T>, <T>, <T>]",
    "(<list_T> + <list_T>)",
    "<list_T>[<index>..]",
    "<list_T>[<index>..<index>]",
    "tail(<list_T>)",
    "reverse(<list_T>)",
    *["<comprehension_list_T>", "<collect_list_T>"] * 2,
]
MULTISET_TEMPLATES = [
    *["<list_T>"] * 3,
    "(<multiset_T> + <multiset_T>)",
    "<comprehension_multiset_T>",
    "<collect_multiset_T>",
    *["<projection_T>"] * 2,
]

# Predicates that a planner can move into a scan or an index. `P` is a property of type `T`.
FILTER_TEMPLATES = [
    *["<P> <compare> <constant_T>"] * 5,
    "<constant_T> <compare> <P>",
    *["<P> <compare> <T>"] * 3,
    "<P> >= <constant_T> AND <P> <compare> <constant_T>",
    "(<P> = <constant_T> OR <P> = <constant_T>)",
    "<P> IN <constant_list_T>",
    "NOT <P> IN <constant_list_T>",
    "NOT <P> <compare> <constant_T>",
    "<P> IS NOT NULL",
    "(<P> IS NULL OR <filter>)",
    "(<filter> OR <filter>)",
]
TYPED_FILTER_TEMPLATES = {
    "int": ["<P> <compare> <constant_float>", "<P> IN range(0, 40, 2)", "<P> IN <multiset_int>"],
    "float": ["<P> <compare> <constant_int>", "<P> IN <constant_list_int>"],
    "string": ["<P> <string_test> <constant_string>", "<P> STARTS WITH 'a'"] * 2,
    "bool": ["<P>", "NOT <P>"] * 6,
    "datetime": ["<P> <compare> <datetime> - <constant_duration>"] * 4,
    "extreme": ["<P> <compare> <divisor> / 0.0", "<P> <compare> 0.0 / 0.0", "<P> <compare> null"],
}

# Pairs of a result type and a template. `U` is one random type.
AGGREGATE_TEMPLATES = [
    *[("int", "count(*)")] * 4,
    *[("int", "count(<U>)"), ("int", "count(DISTINCT <U>)")] * 2,
    *[("int", "count(<entity>)"), ("int", "count(DISTINCT <entity>)")] * 2,
    *[("int", "sum(<int>)")] * 3,
    ("int", "sum(DISTINCT <int>)"),
    ("int", "size(collect(<U>))"),
    ("int", "count(*) * 2 - max(<int>)"),
    ("bool", "count(*) > <length>"),
    ("float", "sum(<entity>.f) + 0.0"),
    ("approximate", "sum(<float>)"),
    ("approximate", "avg(<int>)"),
    ("approximate", "avg(<float>)"),
    ("approximate", "avg(DISTINCT <int>)"),
    ("approximate", "stDev(<float>)"),
    ("approximate", "stDevP(<int>)"),
    ("approximate", "percentileCont(<float>, <percentile>)"),
    ("int", "percentileDisc(<int>, <percentile>)"),
]
