// What a validator keeps beside its seals: certificates, attesters and the cache of rows. The
// input's first byte chooses a file, and the rest spoils it. What is still read must be true.
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "ledger/sample.h"
#include "spoilt.h"
#include "store/attester_log.h"
#include "store/certificate_store.h"
#include "store/checked_file.h"
#include "store/memory_file_system.h"
#include "store/row_cache.h"

namespace pledger::store {
namespace {

constexpr ledger::SealNumber kSeals = CertificateStore::kSealsForOneKept + 2;

ledger::Certificate certificate_of(const ledger::SealHeader& header) {
  return {{.number = header.number, .hash = hash_of(header)}, {{}}};
}

struct Written {
  Written() {
    PLEDGER_CHECK(archive->put(chain.seals.front().files).has_value());
    const auto certificates = CertificateStore::open(disk).value();
    AttesterLog attesters(disk);
    while (chain.seals.size() < kSeals) {
      chain.submit(ledger::sample::transaction(chain.seals.size(), chain.anchor()));
      chain.seal();
      const ledger::Sealed& sealed = chain.seals.back();
      certificates->add(certificate_of(sealed.header));
      PLEDGER_CHECK(archive->put(sealed.files) && archive->sync() && certificates->save() &&
                    attesters.add(sealed.header, {{1, {3, 4}}}));
    }
    PLEDGER_CHECK(!cache_on(disk)->is_behind());
  }

  std::unique_ptr<RowCache> cache_on(FileSystem& its_disk) const {
    auto cache = std::make_unique<RowCache>(
        its_disk, archive, SealedTree::of(chain.ledger.head(), chain.ledger.sealed_frontier()),
        RowCache::Limits{.chapter_seals = 20});
    while (cache->is_behind() && cache->step()) {
    }
    return cache;
  }

  ledger::sample::Chain chain;
  MemoryFileSystem archives_disk;
  std::shared_ptr<Archive> archive = Archive::open(archives_disk, 1 << 20).value();
  MemoryFileSystem disk;
};

void read_back(const Written& written, FileSystem& disk) {
  const auto certificates = CertificateStore::open(disk);
  const auto cache = written.cache_on(disk);
  const CacheView& view = cache->view();
  for (ledger::SealNumber number = 2; number <= kSeals; number += 8) {
    const auto& [header, files, frontier] = written.chain.seals[number - 1];
    if (const auto found = certificates ? (*certificates)->at_or_after(number) : std::nullopt)
      PLEDGER_CHECK(*found ==
                    certificate_of(written.chain.seals.at(found->seal.number - 1).header));
    const auto attesters = attesters_of(disk, header, 0);
    PLEDGER_CHECK(attesters.empty() || attesters == ledger::ValidatorIds({3, 4}));
    if (const auto row = view.row(header.end - 1))
      PLEDGER_CHECK(encode(*row) ==
                    encode(whole_rows_of(ledger::read_seal(files).value())->back()));
    // Their readers check these.
    std::ignore = view.siblings(header.end - 1, ledger::kTreeDepth);
    std::ignore = view.summaries(number, number + 3, SIZE_MAX);
    std::ignore = view.base_of(number);
  }
}

}  // namespace
}  // namespace pledger::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  if (size == 0) return 0;
  spdlog::set_level(spdlog::level::off);
  static const store::Written kWritten;
  store::MemoryFileSystem disk = kWritten.disk;
  const std::vector<std::string> names = disk.list("").value();
  const std::string& name = names[data[0] % names.size()];
  const Bytes spoilt = fuzz::spoilt(read_whole(disk, name).value(), {data + 1, size - 1});
  PLEDGER_CHECK(replace_whole(disk, name, spoilt).has_value());
  read_back(kWritten, disk);
  return 0;
}
