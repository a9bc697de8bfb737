#include "core/protocol/wire/seal.h"

#include <zlib.h>

#include "core/base/check.h"

namespace paceline {
namespace {

constexpr size_t kSmallestCompressed = size_t{8} << 10;

}  // namespace

Message MakeSeal(const pb::Manifest& manifest) {
  const Bytes plain = Serialize(manifest);
  Message message{.payload = {plain}};
  pb::Seal& seal = *message.envelope.mutable_seal();
  if (plain.size() < kSmallestCompressed) return message;
  uLongf size = compressBound(plain.size());
  const Buffer packed(size);
  PACELINE_CHECK(compress2(packed.As<Bytef>().data(), &size, plain.As<Bytef>().data(), plain.size(),
                           Z_BEST_SPEED) == Z_OK);
  seal.set_inflated_bytes(plain.size());
  message.payload = {packed.Share().Slice(0, size)};
  return message;
}

Bytes ManifestIn(const Message& seal) {
  if (seal.payload.size() != 1) throw InvalidArgument("a seal has no manifest");
  uLongf size = seal.envelope.seal().inflated_bytes();
  if (size == 0) return seal.payload[0];
  const Buffer plain(size);
  const auto packed = seal.payload[0].As<Bytef>();
  if (uncompress(plain.As<Bytef>().data(), &size, packed.data(), packed.size()) != Z_OK) {
    throw InvalidArgument("a seal's manifest is damaged");
  }
  return plain.Share().Slice(0, size);
}

}  // namespace paceline
