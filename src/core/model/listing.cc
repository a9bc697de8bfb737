#include "core/model/listing.h"

#include <string>
#include <string_view>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr std::string_view kMagic = "PLC1";

Bytes Encode(const google::protobuf::MessageLite& message) {
  return Bytes::CopyOf(std::string(kMagic) + message.SerializeAsString());
}

bool HasMagic(const Payload& payload) {
  return !payload.empty() && payload.front().text().starts_with(kMagic);
}

template <typename Message>
Message Decode(const Payload& payload) {
  Message message;
  if (!HasMagic(payload) ||
      !message.ParseFromString(std::string(payload.front().text().substr(kMagic.size())))) {
    throw InvalidArgument("a listing of rows is malformed");
  }
  return message;
}

}  // namespace

Payload EncodeListQuery(const pb::ListQuery& query) { return {Encode(query)}; }

std::optional<pb::ListQuery> DecodeListQuery(const Payload& query) {
  return HasMagic(query) ? std::optional(Decode<pb::ListQuery>(query)) : std::nullopt;
}

Payload EncodeListedRows(const ListedRows& rows) {
  Payload answer = {Encode(rows.page)};
  answer.insert(answer.end(), rows.slice.begin(), rows.slice.end());
  return answer;
}

bool IsListedRows(const Payload& piece) { return HasMagic(piece); }

ListedRows DecodeListedRows(const Payload& answer) {
  return {Decode<pb::ListPage>(answer), {answer.begin() + 1, answer.end()}};
}

}  // namespace paceline
