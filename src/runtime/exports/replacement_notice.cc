#include "runtime/exports/replacement_notice.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "paceline/errors.h"
#include "runtime/locations/s3_bucket.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

Location PlaceOf(const Location& file, uint64_t version) {
  return file.WithSuffix(fmt::format(".replacing-{}.partial", version));
}

}  // namespace

ReplacementNotice::ReplacementNotice(const Location& file, uint64_t version)
    : place_(PlaceOf(file, version)) {
  if (place_.bucket() != nullptr) {
    place_.Create()->Publish(0);
  } else {
    const File notice(place_.path(), O_WRONLY | O_CREAT | O_NOFOLLOW);
  }
}

ReplacementNotice::~ReplacementNotice() {
  if (place_.bucket() == nullptr) {
    std::error_code ignored;
    remove(place_.path(), ignored);
    return;
  }
  try {
    place_.bucket()->Remove(place_.key());
  } catch (const Error&) {
    return;  // A promotion that it hinders names it.
  }
}

std::optional<Location> ReplacementNotice::Find(const Location& file, uint64_t version) {
  if (Location place = PlaceOf(file, version); place.IsFile()) return place;
  if (file.bucket() != nullptr || !is_symlink(file.path())) return std::nullopt;
  return Find(file.path().parent_path() / read_symlink(file.path()), version);
}

}  // namespace paceline
