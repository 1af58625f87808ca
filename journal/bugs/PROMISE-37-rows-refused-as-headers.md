# PROMISE-37: data rows were refused as a header or a title

**Found by** a model tester of the clients; the fix of WRONG-16 caused it. `2,ID,verified` "looked like a header", and a full row
above a repeated header "may be a title".

**Cause.** Both checks ignored the types of the columns, and the second also ignored a repeated title between the row and the header.

**Fix.** A row with a valid number or timestamp is no header, unless its id is the id column's name. It is no title either, unless the
file's first title has such a value. The row above a complete repetition of the titles is data.

**Limit.** With only string columns, such rows are ambiguous and need `--literal-text`.

**Test.** `ImportFilesTest.RowsWithNumbersAreNeitherHeadersNorTitles`.
