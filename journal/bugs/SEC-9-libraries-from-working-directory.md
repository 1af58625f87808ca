# SEC-9: the built binary loaded libraries from the working directory

**Found by** a model tester, with a text file named `libstdc++.so.6`. Installed binaries were not affected.

**Cause.** CMake reserves room for `INSTALL_RPATH` with colons, and the loader takes an empty entry for the working directory.

**Fix.** `BUILD_WITH_INSTALL_RPATH`. **Test.** `tests/cluster/test_library_path.py`, which fails on 93a4d2e. **Cost.** None.
