#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "core/base/errand.h"
#include "runtime/locations/s3_client.h"
#include "runtime/storage/file_access.h"

namespace paceline {

struct S3Object {
  // None if there is no such key.
  static std::optional<S3Object> Find(const S3Client& client, const std::string& key);

  std::string key;
  uint64_t size = 0;
  std::string etag = {};
  std::string writer = {};           // See kWriterHeader.
  std::optional<Duration> age = {};  // None if it is empty.
};

// Reads an object in blocks, and fetches some ahead of wherever it is read in order.
class S3Download final : public ReadableFile {
 public:
  S3Download(std::shared_ptr<const S3Client> client, S3Object object)
      : client_(std::move(client)), object_(std::move(object)) {}
  ~S3Download() override;

  std::string name() const override { return client_->UrlOf(object_.key); }
  uint64_t Size() const override { return object_.size; }
  void Read(uint64_t offset, std::span<std::byte> out) override;

 private:
  struct Block {
    uint64_t number = 0;
    Errand<std::string> bytes;
  };

  const Errand<std::string>& Want(uint64_t number);
  void FetchAheadOf(uint64_t number);
  std::string Fetch(uint64_t number) const;

  const std::shared_ptr<const S3Client> client_;
  const S3Object object_;
  std::list<Block> blocks_;  // The one that was wanted last comes first.
};

}  // namespace paceline
