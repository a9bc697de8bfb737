#include "runtime/net/outbox.h"

#include <algorithm>
#include <utility>

#include "runtime/net/frame.h"

namespace paceline {

void Outbox::Add(Payload frames, bool urgent) {
  if (urgent) return void(std::ranges::move(frames, std::back_inserter(urgent_)));
  const size_t bytes = SizeOf(frames);
  ordinary_.push_back({std::move(frames), bytes});
}

Outbox::Turn Outbox::Take(size_t turn_bytes) {
  Turn turn{std::exchange(urgent_, {})};
  for (size_t bytes = 0; bytes < turn_bytes && !ordinary_.empty();) {
    Parcel& parcel = ordinary_.front();
    const size_t count = std::min(parcel.bytes, turn_bytes);
    parcel.in_chunks = parcel.in_chunks || count < parcel.bytes;
    if (parcel.in_chunks) {
      turn.added_bytes += turn.pieces.emplace_back(EncodeChunkHeader(count)).size();
    }
    TakeBytes(parcel, count, turn.pieces);
    bytes += count;
    if (parcel.bytes == 0) ordinary_.pop_front();
  }
  return turn;
}

void Outbox::TakeBytes(Parcel& parcel, size_t count, Payload& into) {
  parcel.bytes -= count;
  while (count > 0) {
    Bytes& piece = parcel.pieces[parcel.next_piece];
    if (count < piece.size()) {
      into.push_back(piece.Slice(0, count));
      piece = piece.Slice(count, piece.size() - count);
      return;
    }
    count -= piece.size();
    into.push_back(std::exchange(piece, {}));
    ++parcel.next_piece;
  }
}

}  // namespace paceline
