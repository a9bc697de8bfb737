// The part of the C API for passes over files.
#include <algorithm>

#include "client/c_api/handles.h"
#include "core/base/per_thread.h"

namespace pl = paceline;
using pl::c_api::Guard;

namespace {

const char* TextOr(const char* given) { return given == nullptr ? "" : given; }

pl::Part PartOf(const paceline_file& file) {
  return {.name = file.part.name,
          .items = file.part.items,
          .fingerprint = TextOr(file.part.fingerprint),
          .origin = {.path = TextOr(file.path),
                     .hash = {std::begin(file.hash), std::end(file.hash)},
                     .opening = file.opening,
                     .stamp = file.stamp,
                     .details = TextOr(file.details)}};
}

}  // namespace

paceline_result paceline_listing_of_files(const paceline_file* files, size_t count,
                                          paceline_listing** listing) {
  return Guard([&] {
    std::vector<pl::Part> parts;
    for (const paceline_file& file : std::span(files, count)) parts.push_back(PartOf(file));
    *listing = new paceline_listing(pl::Listing(parts));
  });
}

paceline_result paceline_worker_survey(paceline_worker* worker, const char* pass,
                                       const char* fingerprint, const char* request, double timeout,
                                       const char** findings) {
  return Guard([&] {
    auto& latest = pl::PerThread<std::string, struct FindingsTag>();
    latest = worker->object.survey({.name = pass, .fingerprint = TextOr(fingerprint)}, request,
                                   pl::c_api::Seconds(timeout));
    *findings = latest.c_str();
  });
}

paceline_result paceline_step_file_at(paceline_step* step, uint64_t item, paceline_file* file) {
  *file = {};
  const paceline_result result = paceline_step_part_at(step, item, &file->part);
  if (result != PACELINE_OK) return result;
  const pl::Origin& origin = step->part.origin;
  file->path = origin.path.c_str();
  std::copy_n(origin.hash.begin(), std::min(origin.hash.size(), sizeof file->hash), file->hash);
  file->opening = origin.opening;
  file->stamp = origin.stamp;
  file->details = origin.details.c_str();
  file->is_former = origin.is_former;
  file->refusal = origin.refusal.c_str();
  return result;
}

paceline_result paceline_step_set_aside(paceline_step* step, uint64_t begin, uint64_t end,
                                        const char* cause) {
  return Guard([&] { step->object.set_aside({begin, end}, cause); });
}
