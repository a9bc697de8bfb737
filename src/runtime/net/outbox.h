#pragma once

#include <list>

#include "core/base/bytes.h"

namespace paceline {

// The frames that wait for one connection. Large ones leave in chunks, so that urgent ones can
// pass.
class Outbox {
 public:
  struct Turn {
    Payload pieces;
    size_t added_bytes = 0;  // The chunks' headers.
  };

  // `frames` are the pieces of whole frames.
  void Add(Payload frames, bool urgent);
  // What to write next: all that is urgent, and about `turn_bytes` of the rest, in order.
  Turn Take(size_t turn_bytes);

 private:
  struct Parcel {
    Payload pieces;
    size_t bytes = 0;  // Those not yet taken.
    size_t next_piece = 0;
    bool in_chunks = false;
  };

  static void TakeBytes(Parcel& parcel, size_t count, Payload& into);

  Payload urgent_;
  std::list<Parcel> ordinary_;  // A deque would cost each idle connection a block.
};

}  // namespace paceline
