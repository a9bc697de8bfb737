// Records and files as strings, which are easy to compare and to damage.
#pragma once

#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/replica/replica_host.h"

namespace paceline {

using Texts = std::vector<std::string>;

inline Payload PayloadOf(const Texts& texts) {
  Payload payload;
  for (const std::string& text : texts) payload.push_back(Bytes::CopyOf(text));
  return payload;
}

inline Texts TextsOf(const Payload& payload) {
  Texts texts;
  for (const Bytes& part : payload) texts.emplace_back(part.text());
  return texts;
}

inline std::vector<Texts> LogOf(Disk& disk) {
  std::vector<Texts> records;
  disk.ReadLog([&](const Payload& record) { records.push_back(TextsOf(record)); });
  return records;
}

inline std::optional<std::vector<Texts>> SnapshotOf(Disk& disk) {
  std::vector<Texts> pieces;
  const bool whole =
      disk.ReadSnapshot([&](const Payload& piece) { pieces.push_back(TextsOf(piece)); });
  return whole ? std::optional(pieces) : std::nullopt;
}

inline ShardImage ImageOf(const std::vector<Texts>& pieces) {
  return {pieces.size(), [pieces](size_t i) { return PayloadOf(pieces[i]); }};
}

inline std::string ContentsOf(const std::filesystem::path& path) {
  std::string contents(std::filesystem::file_size(path), '\0');
  std::ifstream(path, std::ios::binary).read(contents.data(), std::ssize(contents));
  return contents;
}

inline void Overwrite(const std::filesystem::path& path, std::string_view contents) {
  std::ofstream(path, std::ios::binary) << contents;
}

}  // namespace paceline
