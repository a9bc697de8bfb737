// Replicas must agree to the bit, and the C library's log and exp differ between versions and
// CPUs. These use only operations that IEEE 754 defines exactly.
#pragma once

namespace paceline {

// For x > 0.
double PortableLog(double x);
// 1 - exp(-x) for x >= 0, accurate also for small x.
double PortableDecay(double x);

}  // namespace paceline
