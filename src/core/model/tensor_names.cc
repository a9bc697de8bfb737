#include "core/model/tensor_names.h"

#include <fmt/core.h>

namespace paceline {

std::string NameClash(const pb::TableSpec& spec, const Catalog& others) {
  const std::string& name = spec.name();
  const bool dense = spec.dim() == 0;
  if (dense && name == "__metadata__") return "the name '__metadata__' is reserved in exports";
  for (const std::string suffix : {kKeysSuffix, kValuesSuffix, kRemovedSuffix}) {
    if (dense && !name.ends_with(suffix)) continue;
    const std::string rival = dense ? name.substr(0, name.size() - suffix.size()) : name + suffix;
    const auto other = others.find(TableIdOf(rival));
    if (other == others.end() || (other->second.dim() == 0) == dense) continue;
    return fmt::format(
        "table '{}' needs another name, since an export would have two tensors '{}': its own and "
        "one of table '{}'",
        name, dense ? name : rival, rival);
  }
  return "";
}

}  // namespace paceline
