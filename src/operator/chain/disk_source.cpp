#include "chain/disk_source.h"

#include "protocol/routes.h"
#include "store/archive.h"
#include "store/certificate_store.h"
#include "store/coded/catalogue.h"

namespace pledger::chain {
namespace {

class ReadOnlyDisk final : public store::FileSystem {
 public:
  explicit ReadOnlyDisk(store::FileSystem& disk) : disk_(disk) {}

  Result<std::unique_ptr<store::File>> open(const std::string& name, store::Open mode) override {
    if (mode != store::Open::read) return refusal();
    return disk_.open(name, mode);
  }
  Result<std::vector<std::string>> list(std::string_view prefix) override {
    return disk_.list(prefix);
  }
  Result<> rename(const std::string&, const std::string&) override { return refusal(); }
  Result<> remove(const std::string&) override { return refusal(); }
  Result<> sync_names() override { return {}; }
  Result<uint64_t> free_bytes() override { return disk_.free_bytes(); }
  bool is_view() const override { return true; }

 private:
  static tl::unexpected<Error> refusal() {
    return fail(store::kIoError, "the disk is open only to be read");
  }

  store::FileSystem& disk_;
};

class DiskSource final : public Source {
 public:
  DiskSource(std::string name, store::FileSystem& disk) : name_(std::move(name)), disk_(disk) {}

  Result<> open(const std::optional<ledger::Certificate>& newest) {
    auto certificates = store::CertificateStore::open(disk_);
    PLEDGER_TRY(certificates);
    certificates_ = std::move(*certificates);
    if (newest) certificates_->add(*newest);
    return store::Archive::open(disk_).map(
        [&](std::unique_ptr<store::Archive>&& seals) { seals_ = std::move(seals); });
  }

  std::string name() const override { return name_; }

  Result<ledger::SealNumber> newest() override {
    return certificates_->newest().value_or(ledger::Certificate{}).seal.number;
  }

  Result<Headers> headers(ledger::SealNumber first, size_t count) override {
    const auto scans = files(ledger::Part::scan, first, count);
    PLEDGER_TRY(scans);
    Headers found;
    for (const Bytes& scan : *scans) {
      PLEDGER_TRY(
          ledger::read_header(scan).map([&](const auto& one) { found.headers.push_back(one); }));
    }
    if (!scans->empty())
      found.certificate = certificates_->newest_within(first, first + scans->size() - 1);
    return found;
  }

  Result<std::vector<Bytes>> files(ledger::Part part, ledger::SealNumber first,
                                   size_t count) override {
    std::vector<Bytes> found;
    size_t bytes = 0;
    for (auto number = first;
         number <= seals_->last() && found.size() < count && bytes <= protocol::kMaxFeedBytes;
         ++number) {
      auto file = seals_->read(number, part);
      if (!file && found.empty())
        return fail(file.error().code, name_ + ": " + file.error().message);
      if (!file) break;
      bytes += found.emplace_back(std::move(*file)).size();
    }
    return found;
  }

  Result<std::vector<ledger::SignedUpdate>> updates() override {
    return fail(kNotOffered, name_ + " has no list of the validators");
  }

  Result<store::Segment> segment(store::SegmentIndex index, const ledger::SegmentHash&) override {
    return store::load_segment(disk_, index);
  }

 private:
  const std::string name_;
  ReadOnlyDisk disk_;
  std::unique_ptr<store::CertificateStore> certificates_;
  std::unique_ptr<store::Archive> seals_;
};

}  // namespace

Result<std::shared_ptr<Source>> open_disk(std::string name, store::FileSystem& disk,
                                          const std::optional<ledger::Certificate>& newest) {
  auto source = std::make_shared<DiskSource>(std::move(name), disk);
  PLEDGER_TRY(source->open(newest));
  return source;
}

}  // namespace pledger::chain
