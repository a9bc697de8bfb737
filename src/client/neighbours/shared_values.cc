#include "client/neighbours/shared_values.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>

#include "runtime/net/socket.h"

namespace paceline {
namespace {

// Below this, copying is quicker than mapping.
constexpr size_t kMinMappedBytes = size_t{4} << 20;

size_t PageBytes() { return sysconf(_SC_PAGESIZE); }

}  // namespace

// A copy-on-write view of part of an arena.
class SharedValues::Mapping {
 public:
  Mapping(const ArenaPlace& place, size_t size)
      : lead_(place.offset % PageBytes()), size_(lead_ + size) {
    void* start = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE, place.file->fd(),
                       place.offset - lead_);
    if (start == MAP_FAILED) {
      throw Error("cannot map the host group's values: " + DescribeSocketError(errno));
    }
    start_ = static_cast<unsigned char*>(start);
    const std::scoped_lock lock(All().mutex);
    All().attached.insert(this);
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  ~Mapping() {
    const std::scoped_lock lock(All().mutex);
    All().attached.erase(this);
    munmap(start_, size_);
  }

  std::span<float> floats() const {
    return {reinterpret_cast<float*>(start_ + lead_), (size_ - lead_) / sizeof(float)};
  }

 private:
  struct Registry {
    std::mutex mutex;
    std::set<Mapping*> attached;  // Those with pages that are still the arena's.
  };

  // A forked child inherits the mappings but not the loans, so the aggregator could reuse the
  // memory under it. Every page is therefore made private before a fork.
  static Registry& All() {
    static Registry* const registry = [] {
      const auto before = [] {
        All().mutex.lock();
        for (Mapping* mapping : std::exchange(All().attached, {})) mapping->Detach();
      };
      const auto after = [] { All().mutex.unlock(); };
      pthread_atfork(before, after, after);
      return new Registry;  // Never destroyed: reads may outlive main().
    }();
    return *registry;
  }

  // Each write changes nothing, even if another thread writes there too.
  void Detach() {
    for (size_t at = 0; at < size_; at += PageBytes()) {
      __atomic_fetch_or(static_cast<volatile unsigned char*>(start_ + at), 0, __ATOMIC_RELAXED);
    }
  }

  const size_t lead_;
  const size_t size_;
  unsigned char* start_ = nullptr;
};

SharedValues::SharedValues(Bytes values, std::optional<ArenaPlace> place)
    : values_(std::move(values)), place_(std::move(place)) {}

SharedValues::~SharedValues() = default;

std::span<float> SharedValues::Private() {
  const std::scoped_lock lock(mutex_);
  if (place_ && values_.size() >= kMinMappedBytes) {
    if (!mapping_) mapping_ = std::make_unique<Mapping>(*place_, values_.size());
    return mapping_->floats();
  }
  if (copy_.data() == nullptr) {
    copy_ = Buffer(values_.size());
    std::copy_n(values_.data(), values_.size(), copy_.data());
  }
  return copy_.As<float>();
}

}  // namespace paceline
