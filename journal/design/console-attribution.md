# The console: one request's result under another's text, and one id read as another

**Problem.** Three faults let an analyst attribute a fact to the wrong card.

| Fault | Whole kind | Rule |
| --- | --- | --- |
| Back, or a click in History, left one card's answer under another card's parameters | Also typing, undo, a failed or cancelled run, and a schema sample | A result has a banner unless the editor holds its text. Back restores that text, and History hides the result. |
| An export of 25 of a hub's 50,000 edges had `"incomplete": false` | Also `LIMIT`, an edge count that could not be read, and a repeated run that was not merged | It is false only if every node has all its edges |
| A covered caption, or an invisible character, made one id read as another | Also the legend, the view's border, spaces in the table, and decomposed accents | A caption is whole or hidden, and what has no glyph is escaped |

**Options.**

- Running the query on a History click: a failure would leave the old result, and a click could start an expensive scan.
- Clearing the result at each keystroke: users write the next query from the last result.
- `incomplete` only for a partial expansion: `LIMIT 25` gives the same file. With the chosen rule most exports are incomplete, which is true; `exported_degree` says where.
- Drawing captions above all discs: captions would still cover each other. Hiding alone would leave a dense graph without captions, so the layout first moves each new node until its measured boxes are free.

**Not done.** Look-alike letters of different scripts need Unicode's confusables table, and an id in one script has nothing to mark.

**Tests.** `tests/console/test_attribution.py`.
