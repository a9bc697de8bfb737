#include "client/initial_rows.h"

#include "core/model/initializer.h"

namespace paceline {

std::vector<float> InitialRows(const pb::TableSpec& spec, std::span<const uint64_t> keys) {
  const Initializer initializer(spec);
  const size_t dim = spec.dim();
  std::vector<float> rows(keys.size() * dim);
  for (size_t i = 0; i < keys.size(); ++i) initializer.FillRow(keys[i], {&rows[i * dim], dim});
  return rows;
}

}  // namespace paceline
