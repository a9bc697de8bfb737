# One HTTP request ended a node

**Found by** an independent test of the ports and certificates. A `Range` header of 8,000 digits overflowed a thread's stack under `ulimit -s unlimited`.

**Cause.** cpp-httplib reads that header with `std::regex`, which recurses for each character, before any hook of ours ran.

**Fix.** The server drops every header but the five that its handlers need, before the library sees the request.

**Test.** `tests/bugs/22-ports-and-certificates/range_header_crash.py`, and `WebServerTest.TheLibrarySeesOnlyHeadersThatAHandlerNeeds`.
