# Dependencies

## Problem

The project must build on a fresh Debian 12 with g++ 12, from Debian's packages where possible, and run as up to
1,000 processes on one machine. Each library should replace code that is hard to get right, without
owning the threads, the clock or the sockets, because the roles also run in a deterministic simulator.

## Used

| Need | Library | Why |
| --- | --- | --- |
| HTTP parsing | Boost.Beast, `basic_parser` only | It performs no I/O and handles chunking, limits and conflicting lengths. Only two files include it. |
| Message encoding | Boost.PFR | Plain structs encode field by field, with no generated code, and decode into views of the input. |
| TLS, certificates | OpenSSL 3 | Over memory buffers, so the same stream class carries plain text and TLS. |
| Keyed hashes, MACs, randomness | libsodium | |
| Checksums, compression | xxHash, LZ4; zlib for gzip input | |
| JSON input | simdjson | The design's measurement: 0.2 µs per event, against 0.4 to 0.75 µs for Boost.JSON. Output is one small writer. |
| Containers, time zones | Abseil | |
| Regular expressions, Unicode | RE2, utf8proc | RE2 takes linear time on users' patterns. |
| Kafka | librdkafka | Built from source; see below. |
| Allocator | jemalloc | Left out of sanitizer builds, which bring their own. |
| Formatting, logs, flags, configuration, line editing | fmt, spdlog, CLI11, toml++, libedit | |
| Tests | GoogleTest, pytest, spin | |

## Not used

These were decided by reading, not by measurement, unless a number is given.

| Candidate | Instead | Why |
| --- | --- | --- |
| Asio's sockets and timers | An epoll loop and a stream class, about 600 lines | The loop's phases are part of the design: read everything, run timers, then one write per peer, then one slice of background work. Asio has no "end of iteration". See [transport](transport.md). |
| gRPC, Protocol Buffers | Framed structs on TCP | The design measured about 60 µs per call for gRPC, against 1 µs batched. The price is that any change to a message changes the wire version. |
| libcsv | `csv_parser.cc`, about 100 lines | Parallel import must find record boundaries without parsing, by exactly the parser's quoting rules, and errors need line numbers. With libcsv those rules would stand twice. A randomized test checks that cutting never changes the records. |
| libraft, a parser generator | Written here | Debian's libraft has no I/O-free interface, and no packaged grammar has `EXISTS {}`. |

## A newer librdkafka

Debian 12 has 2.0.2. SCRAM with Kafka 4 needs 2.6.1, and the source needs topic ids and leader epochs.

| Origin | Verdict |
| --- | --- |
| bookworm-backports | Has no librdkafka. |
| conda-forge, 2.14.1 | Debian packages no conda client. The build requires OpenSSL 3.5, whose soname is that of the system's 3.0, and also libcurl, Cyrus SASL and libstdc++ 14. |
| The makers' Python wheel | Not tried: a prebuilt library would bring its own OpenSSL, outside Debian's security updates. |
| The makers' npm package, which includes the source of 2.15.1 | Chosen. `npm pack` fetches 2.8 MB, checked against a pinned SHA-256, and runs no install script. |

The library takes about 140 CPU seconds to compile, once per checkout, and uses the system's OpenSSL, so the
process has one copy. It is linked statically, so the packages need no new file but its licence. Kerberos and
curl are left out. The price is that a machine without npm gets Debian's, which the tests need anyway, and
that librdkafka's own fixes no longer arrive through apt.

The script changes its source to [bound the decompression of a fetch](../bugs/R23-compressed-fetch.md), and to
[decide transactions by their markers](../bugs/WRONG-465-aborted-messages.md).

The npm package omits the CMake modules, so the script uses `configure`. `--disable-c11threads` replaced 80
lines that had mapped C11 threads to pthreads for ThreadSanitizer.

## Shipping them

simdjson is packaged as a shared library only, so a static binary is not possible from Debian's
packages. The Debian package declares its libraries. The archive bundles all but the C and C++
runtimes, with their licences, and finds them through `DT_RPATH`; `DT_RUNPATH` would not apply to the
libraries' own dependencies. Dynamic linking is not a problem at scale: 1,003 processes started and
answered a query in 5.5 s on a 32-core machine that was already fully loaded, and an idle node has
13 MB resident, shared pages included.

The packages were first tested only unpacked. Installing them in a minimal Debian 12 made by
`debootstrap` showed two omissions: the quick start's files and the alert rules were not shipped, and
nothing ran on a purge, which would have left enabled units as dangling links. With both corrected, the
package and the archive run the quick start there, and the package lists suffice to build every
target. The systemd unit was not started, because the chroot has no systemd.
