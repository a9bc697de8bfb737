// The part of the C API for passes over files.
#include "client/c_api/handles.h"

namespace pl = paceline;
using pl::c_api::Guard;

namespace {

pl::Part PartOf(const paceline_file& file) {
  const auto text = [](const char* given) { return given == nullptr ? "" : given; };
  return {.name = file.part.name,
          .items = file.part.items,
          .fingerprint = text(file.part.fingerprint),
          .origin = {.contents = file.contents,
                     .aliases = {file.aliases, file.aliases + file.alias_count},
                     .place = text(file.place),
                     .inode = file.inode,
                     .mark = file.mark,
                     .layout = file.layout,
                     .copy = file.copy,
                     .family = text(file.family),
                     .packed = file.packed != 0,
                     .sample = file.sample,
                     .whole = file.whole,
                     .head = file.head,
                     .opening = file.opening,
                     .changed = file.changed,
                     .partial = file.partial != 0}};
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

paceline_result paceline_step_file_at(paceline_step* step, uint64_t item, paceline_file* file) {
  *file = {};
  const paceline_result result = paceline_step_part_at(step, item, &file->part);
  if (result != PACELINE_OK) return result;
  const pl::Origin& origin = step->part.origin;
  file->contents = origin.contents;
  file->inode = origin.inode;
  file->mark = origin.mark;
  file->whole = origin.whole;
  file->opening = origin.opening;
  file->packed = origin.packed ? 1 : 0;
  file->twin = origin.twin ? 1 : 0;
  file->at_place = {origin.at_place.items, origin.at_place.mark};
  file->at_inode = {origin.at_inode.items, origin.at_inode.mark};
  step->kin.clear();
  for (const pl::Extent& extent : origin.kin) step->kin.push_back({extent.items, extent.mark});
  file->kin = step->kin.data();
  file->kin_count = step->kin.size();
  return result;
}

paceline_result paceline_step_set_aside(paceline_step* step, uint64_t begin, uint64_t end,
                                        const char* cause, uint64_t damaged) {
  return Guard([&] { step->object.set_aside({begin, end}, cause, damaged); });
}

paceline_result paceline_step_report_hashes(paceline_step* step, const paceline_file* file) {
  return Guard([&] { step->object.report_hashes(PartOf(*file)); });
}
