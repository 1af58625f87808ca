# WRONG-100: Spark's instants were shifted, and its legacy calendar was ignored

**Found by** a model tester who tried faults from public reports. `--timezone Europe/Berlin` turned 09:30Z into 08:30Z, and 1000-01-01 became 1000-01-06.

**Cause.** The reader ignored the footer's metadata. The design had assumed that a file does not tell Spark from Impala.

**Fix.** `INT96` is UTC if the footer names Spark. For other writers the error names `INT96`, and `--timezone COLUMN=ZONE` gives one column its zone. The legacy calendar is recognized as in Spark's `DataSourceUtils.getRebaseSpec`. Dates are converted, and so are timestamps of a session in UTC; others before 1900 are refused.

**Options.** Converting those too needs the zone rules of the writer's Java version. Spark was not run.

**Cost.** None measured.

**Test.** `test_int96_of_spark_is_an_instant` and `test_legacy_calendar_of_spark_is_rebased_or_refused` in `tests/peers/warehouse/test_parquet_conventions.py`.
