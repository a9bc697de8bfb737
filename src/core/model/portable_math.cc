#include "core/model/portable_math.h"

#include <cmath>
#include <numbers>

namespace paceline {

double PortableLog(double x) {
  int exponent = 0;
  double near_one = std::frexp(x, &exponent);
  if (near_one < std::numbers::sqrt2 / 2) {
    near_one *= 2;
    --exponent;
  }
  const double t = (near_one - 1) / (near_one + 1);
  double series = 0;
  for (int power = 21; power >= 1; power -= 2) series = series * t * t + 2.0 / power;
  return exponent * std::numbers::ln2 + t * series;
}

double PortableDecay(double x) {
  if (x > 40) return 1;
  int halvings = 0;
  for (; x > 0x1p-6; ++halvings) x /= 2;
  double decay = 0;
  for (int term = 7; term >= 1; --term) decay = x * (1.0 / term) * (1 - decay);
  for (; halvings > 0; --halvings) decay *= 2 - decay;
  return decay;
}

}  // namespace paceline
