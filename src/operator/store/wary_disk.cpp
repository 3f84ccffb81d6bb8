#include "store/wary_disk.h"

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

class WaryFile final : public File {
 public:
  WaryFile(std::unique_ptr<File> file, std::string name)
      : file_(std::move(file)), name_(std::move(name)) {}

  Result<uint64_t> size() const override { return file_->size(); }
  Result<Bytes> read(uint64_t offset, size_t size) const override {
    auto bytes = file_->read(offset, size);
    if (bytes || bytes.error().code != kDamaged) return bytes;
    const auto end = file_->size();
    if (end && offset + size > *end) return bytes;
    return fail(kUnreadable, name_ + " cannot be read, and is kept until others can replace it");
  }
  void read_ahead(uint64_t offset, size_t size) const override { file_->read_ahead(offset, size); }
  Result<> write(uint64_t offset, ByteView bytes) override { return file_->write(offset, bytes); }
  Result<> write_bulk(uint64_t offset, std::span<const ByteView> portions) override {
    return file_->write_bulk(offset, portions);
  }
  Result<> sync() override { return file_->sync(); }

 private:
  std::unique_ptr<File> file_;
  std::string name_;
};

}  // namespace

bool WaryDisk::doubts(std::string_view name) const {
  const Doubt doubt = doubt_;
  if (doubt != Doubt::promises) return doubt == Doubt::all;
  return name == kIdentityName || name.starts_with(kLogPrefix);
}

Result<std::unique_ptr<File>> WaryDisk::open(const std::string& name, Open mode) {
  auto file = disk_.open(name, mode);
  if (!file || !doubts(name)) return file;
  return std::make_unique<WaryFile>(std::move(*file), name);
}

}  // namespace pledger::store
