#include "validator/history/archive_reader.h"

#include <spdlog/spdlog.h>

#include "chain/reader.h"

namespace pledger::validator {
namespace {

constexpr Duration kRestAfterArchivesFail = 2s;
constexpr Duration kArchiveComplaintGap = 60s;

Result<std::vector<ledger::SealFiles>> download(const chain::Sources& archives,
                                                const ledger::ValidatorSet& set,
                                                ledger::SealNumber first, ledger::SealNumber last,
                                                size_t max_bytes) {
  std::vector<ledger::SealFiles> seals;
  size_t bytes = 0;
  for (chain::Reader reader(first, std::nullopt); reader.next() <= last && bytes <= max_bytes;) {
    auto run = reader.read(set, archives, last);
    if (!run || run->seals.empty()) {
      if (!seals.empty()) break;
      return fail(run ? Error{"unavailable", "they end before it"} : run.error());
    }
    for (ledger::SealFiles& files : run->seals)
      bytes += ledger::size_of(seals.emplace_back(std::move(files)));
  }
  return seals;
}

}  // namespace

bool ArchiveReader::is_worth_asking() const {
  return !context_.setup.policy.history.archives.empty() && context_.now() >= ask_again_at_;
}

void ArchiveReader::read(ledger::SealNumber first, ledger::SealNumber last, size_t max_bytes,
                         Callback<std::vector<ledger::SealFiles>> done) {
  chain::Sources archives = context_.setup.policy.history.archives;
  std::ranges::rotate(archives, archives.begin() + static_cast<ptrdiff_t>(turn_ % archives.size()));
  offload(
      context_.threads.downloads, context_.threads.loop,
      [archives = std::move(archives), set = context_.validators(), first, last, max_bytes] {
        return download(archives, *set, first, last, max_bytes);
      },
      lifetime_.guard([this, first, done = std::move(done)](
                          Result<std::vector<ledger::SealFiles>> seals) mutable {
        if (seals) return done(std::move(*seals));
        ++turn_;
        ask_again_at_ = context_.now() + kRestAfterArchivesFail;
        if (context_.now() >= complain_at_) {
          complain_at_ = context_.now() + kArchiveComplaintGap;
          spdlog::warn("no archive gives seal {}: {}", first, seals.error().message);
        }
        done({});
      }));
}

}  // namespace pledger::validator
