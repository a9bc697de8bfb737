#include "core/model/image.h"

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr std::string_view kMagic = "PLI";
constexpr char kVersion = 1;
constexpr std::string_view kHeldMagic = "PLHELD01";

}  // namespace

Payload EncodeImageHead(const pb::ImageHead& head) {
  return {Bytes::CopyOf(std::string(kMagic) + kVersion + head.SerializeAsString())};
}

std::optional<pb::ImageHead> DecodeImageHead(const Payload& piece) {
  if (piece.size() != 1 || !piece.front().text().starts_with(kMagic)) return std::nullopt;
  const std::string_view rest = piece.front().text().substr(kMagic.size());
  pb::ImageHead head;
  if (!rest.empty() && rest.front() != kVersion) {
    throw InvalidArgument(fmt::format("an image is in format {:d}, and this build reads only {:d}",
                                      rest.front(), kVersion));
  }
  if (rest.empty() || !head.ParseFromString(std::string(rest.substr(1)))) {
    throw InvalidArgument("the head of an image is malformed");
  }
  return head;
}

Payload EncodeHeldPiece(Payload slice) {
  slice.insert(slice.begin(), Bytes::CopyOf(kHeldMagic));
  return slice;
}

std::optional<Payload> DecodeHeldPiece(const Payload& piece) {
  if (piece.empty() || piece.front().text() != kHeldMagic) return std::nullopt;
  return Payload(piece.begin() + 1, piece.end());
}

}  // namespace paceline
