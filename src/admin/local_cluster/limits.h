#pragma once

#include <cstddef>

namespace paceline {

// Throws Error, naming the limit and how to raise it, unless this machine allows the open files,
// threads and ports of this many more nodes and local workers.
void RequireRoomFor(size_t nodes, size_t workers);

}  // namespace paceline
