#pragma once

namespace paceline {

// The programs that are installed beside `paceline`.
constexpr const char* kNodeProgram = "paceline-node";
constexpr const char* kLabProgram = "paceline-lab";
constexpr const char* kEtcdProgram = "paceline-etcd";

}  // namespace paceline
