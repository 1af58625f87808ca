# Warehouse files: Parquet, export and S3

## Problem

A payments firm keeps its history as partitioned Parquet in object storage. A model's trial of 0.2.1 had to stage it
as local CSV, could not get 3 million rows out again (`LIMIT_EXCEEDED` after 10.6 s), and saw `backup --to s3://...` write a local directory.

## The Parquet library

Debian 12 has none.

| Option | Verdict |
| --- | --- |
| Arrow C++ or DuckDB from conda-forge | Neither loads with Debian's libstdc++. |
| Arrow C++ from pyarrow's wheel | Works, but adds 17 MB compressed and exports its own OpenSSL, which mixes with the system's. |
| Apache's Rust crate `parquet`, without Arrow, behind a C interface | Chosen: a 5 MB object, built in 2.4 CPU-minutes once for all presets, with Debian's `cargo-web`. |

Version 59 is the last that Rust 1.85 compiles, which Debian 12 has without its security repository. It was only built with 1.96.
The crate uses the system's zstd. Rust's archive also defines functions of libm and libgcc, which would precede the system's in the
whole program, so the script links it into one object that exports only `parquet_*`.

## One set of rules

Rows cross the C interface as tagged bytes, so a block is a string for both formats, and hashing, resuming, duplicate detection and bulk loads are shared.
A value of its property's type is taken as it is. Any other is formatted, and parsed as a CSV cell, which brings every refusal and option without a second copy.
The places where that text could mislead:

- A decimal `12.000` would be refused as grouped thousands, so only a string keeps trailing zeros.
- The shortest text of the 32-bit float 123456792 is `123456790`, a valid but wrong id. A whole float from 2^24 or 2^53 on gets an exponent, which `int` refuses.
- `INT96` is an instant for Spark and a local time for Impala, and it needs `--timezone` unless the footer names Spark ([WRONG-100](../bugs/WRONG-100-spark-times.md)).
- A directory `name=NULL` is a null for some writers and text for others, so it needs an option.
- A Delta or Hudi directory looks like partitioned Parquet, but also holds the files of deleted rows. It is refused.

## Speed

5 million edges with six columns, written by DuckDB; 10 reserved CPUs of a busy machine, three alternating runs. The times are noisy, and only their order counts.

The first version decoded under the lock that hands out blocks, as CSV is read. The guess was that decoding costs too little to matter. It was a quarter of the CPU time, and made
Parquet twice as slow as CSV. Now up to eight threads decode row groups ahead, each at most 64 MiB. That also overlaps their S3 requests.

| `import --dry-run` | Seconds, serial decoding | Seconds, parallel | CPU seconds, parallel |
| --- | --- | --- | --- |
| CSV, times in milliseconds | 0.74 to 0.79 | 0.58 to 0.77 | 5.2 to 6.8 |
| The same, before the two formats shared their code | 0.75 to 0.82 | 0.55 to 0.59 | 5.0 to 5.3 |
| CSV in zstd, ISO times | 1.11 to 1.39 | 1.07 to 1.17 | 7.1 to 7.6 |
| Parquet, snappy | 1.31 to 1.50 | 0.49 to 0.56 | 3.9 to 4.7 |
| Parquet, zstd | 1.49 to 1.64 | 0.49 to 0.56 | 4.0 to 4.6 |
| Parquet, local times and a decimal | 1.49 to 1.55 | 0.57 to 0.65 | 4.8 to 5.4 |

The last row also gained from dividing a small decimal instead of parsing its text: it took 1.7 times the CPU of the plain file, and now takes 1.2 times.

| Whole command, with 8 partitions on the same CPUs | Seconds | CPU seconds of the command |
| --- | --- | --- |
| Bulk import of CSV | 3.9 to 4.3 | 17.3 to 19.5 |
| Of Parquet, in DuckDB's row groups of 122,880 | 3.4 to 3.8 | 13.0 to 15.4 |
| In pyarrow's row groups of a million | 3.6 to 3.9 | 13.0 to 15.9 |
| In one row group, which one thread decodes | 4.1 to 4.8 | 15.1 to 16.2 |
| Export as Parquet, 94 MiB | 1.6 to 1.9 | 5.2 to 6.0 |
| Export as CSV, 312 MiB | 1.6 to 2.1 | 7.3 to 9.4 |

### One large row group

Decoding was 36% of a dry run's CPU time, or about 170 ns a row, all on one thread.

| Option | Verdict |
| --- | --- |
| One thread for each column | By the profile, the string column alone is 40% of that work. Not built. |
| **Divide the group into segments of 262,144 rows, to which each thread skips** | Chosen. The library skips a page by its header, and a thread only moves forward, so it decodes each dictionary once. |

DuckDB writes pages of up to 100 MB. In the first version each of eight threads decompressed them: the process took 2.3 GB instead of 0.4, and twice the CPU time. The second left such a group to one thread, and so gained nothing.
Now the threads share each page while any of them uses it. Every decoded string increments its page's reference count, so each thread wraps the page in a count of its own.

A group in S3 stays with one thread, since each would download all of it. The segments depend only on the footer, so a file has one fingerprint in both locations.

`import --dry-run --threads 8` of 5 million rows, on five CPUs of a machine with a load average above 100; three alternating runs. These CPUs cannot show the gain of more decoders; `scripts/bench-import` is for an idle machine.

| File | Seconds before | After | CPU seconds before; after | Peak MB before; after |
| --- | --- | --- | --- | --- |
| CSV | 0.73 to 0.97 | 0.89 to 1.09 | 2.9; 3.2 | 95; 95 |
| pyarrow, groups of a million rows | 0.91 to 0.98 | 0.82 to 0.97 | 2.6; 2.4 | 470; 200 |
| pyarrow, one group | 0.91 to 1.08 | 0.82 to 0.98 | 2.4; 2.3 | 150; 180 |
| DuckDB, one group | 1.90 to 2.25 | 1.45 to 1.59 | 3.5; 3.8 | 340; 510 |

The last file stays slower than CSV on these CPUs. Its million card ids are one dictionary, and a quarter of the CPU time is copying from memory that no cache holds.

Whole imports on the same CPUs, by `scripts/bench-import --rows 5000000 --partitions 12 --replicas 1`, took 5.4 to 6.6 s as CSV. pyarrow's file took 4.9 to 5.1 s, and 4.9 to 5.4 s in one group;
DuckDB's took 5.0 to 6.2 s, and **6.1 to 7.1 s in one group**. In two single runs with 2 and 3 million rows, every Parquet file was 1% to 26% slower than CSV.

Not measured: a store with real latency. The headers of part files, and a CSV file's ranges, are fetched one after another.

## Export

It reads the pages of a backup: the nodes of all partitions, which fill the table of string ids, and then the edges. Converting a
temporary backup would have been less code, but needs local space for the whole graph and leaves it behind after a kill.

`import --from` exists because a plain import cannot be exact: ids such as `NULL` need `--literal-text`, a node that only an edge created has a null
in the column that orders a `latest_by` property, and nothing would notice a missing file. Its row count also showed that CSV skipped the id `" "` as an empty row.

## S3

libcurl was the first plan. It would load 30 libraries into every server process (an empty program grows from 0.8 to 7.7 MB resident), and with version 7.88 the caller must still sort and encode what is signed.
The existing HTTP client needed two methods, and the signature is 45 lines on OpenSSL, checked against AWS's published examples and SeaweedFS.
The price is that proxies are not supported. Boost.PropertyTree reads the XML and the credentials file.

S3 is a `FileSystem` in which renaming a temporary file completes its upload, so the code that writes and verifies backups is unchanged, and the manifest is still last.

A local writer holds a lock that ends with its process, and deletes an unfinished backup. Without a lock in S3, a second writer would delete the files of
a first that then reports success (as in [LOSS-10](../bugs/LOSS-10-overlapping-backups.md)). A lock that expires would allow the same after a pause. So the lock is an
object, created with `If-None-Match`, which the user deletes after a kill.

The first test of two simultaneous writers also passed without `If-None-Match`: both waited in the test's proxy until one timed out. It now checks the loser's message.

A wrong guess: that a prefix is gone with its last object. SeaweedFS keeps listing it, which refused the repetition of a failed export.
