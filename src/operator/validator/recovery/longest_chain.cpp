#include "validator/recovery/longest_chain.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "chain/disk_source.h"
#include "chain/reader.h"
#include "store/certificate_store.h"
#include "store/coded/catalogue.h"

namespace pledger::validator {
namespace {

constexpr std::chrono::seconds kProgressGap{10};

// An offer that cannot be compared counts as agreeing. Whatever is fetched must still link up.
bool are_on_one_chain(const ledger::ValidatorSet& set, const Offer& one, const Offer& other) {
  const auto& [shorter, longer] = std::minmax(
      one, other,
      [](const Offer& left, const Offer& right) { return left.seal.number < right.seal.number; });
  if (shorter.seal.number == longer.seal.number) return shorter.seal.hash == longer.seal.hash;
  const auto hash =
      chain::Reader(shorter.seal.number, std::nullopt).next_hash(set, {longer.source});
  return hash.value_or(std::nullopt).value_or(shorter.seal.hash) == shorter.seal.hash;
}

Result<> absorb_run(store::StoredLedger& stored, const ledger::Charter& charter,
                    const chain::Run& run) {
  for (const ledger::SealFiles& files : run.seals) {
    PLEDGER_TRY(ledger::read_seal(files).and_then([&](const ledger::Seal& seal) {
      return stored.ledger().absorb(seal, ledger::filler_rule_of(charter));
    }));
    PLEDGER_TRY(stored.keep(files));
    while (stored.checkpoint_awaits() || stored.overloaded()) PLEDGER_TRY(stored.maintain());
  }
  return {};
}

}  // namespace

Result<std::vector<Offer>> agreeing_offers(const ledger::ValidatorSet& set,
                                           std::vector<Offer> offers) {
  std::ranges::stable_sort(offers, store::is_newer, &Offer::seal);
  std::vector<Offer> agreeing;
  bool have_validators_forked = false;
  for (const Offer& offer : offers) {
    const Offer& best = offers.front();
    if (std::ranges::count(agreeing, offer.seal, &Offer::seal) > 0 ||
        are_on_one_chain(set, best, offer)) {
      agreeing.push_back(offer);
      continue;
    }
    if (offer.seal.electorate.epoch < best.seal.electorate.epoch) continue;
    have_validators_forked = true;
    if (offer.is_validator && best.is_validator) continue;
    return fail("forked",
                fmt::format("the ledger has forked: {} and {} have rival certified histories. The "
                            "banks must choose one. Draft the act at a validator that has it or is "
                            "blank, and name whoever has the other with --without",
                            best.source->name(), offer.source->name()));
  }
  if (have_validators_forked) agreeing.clear();
  return agreeing;
}

Result<std::optional<Error>> take_chain(store::FileSystem& disk, store::StoredLedger& stored,
                                        const ledger::Charter& charter,
                                        const ledger::ValidatorSet& set,
                                        const chain::Sources& sources,
                                        ledger::SealNumber last) try {
  const auto certificates = store::CertificateStore::open(disk);
  PLEDGER_TRY(certificates);
  chain::Reader reader(stored.ledger().head().number + 1, stored.ledger().head_hash());
  std::optional<Error> shortfall;
  const auto save = [&] {
    return stored.archive().sync().and_then([&] { return (*certificates)->save(); });
  };
  for (auto saved_at = std::chrono::steady_clock::now(); reader.next() <= last && !shortfall;) {
    const auto run = reader.read(set, sources);
    if (!run || run->seals.empty()) {
      shortfall = run ? Error{"unavailable", "nobody has it"} : run.error();
      continue;
    }
    PLEDGER_TRY(absorb_run(stored, charter, *run));
    if (run->certificate) (*certificates)->add(*run->certificate);
    if (std::chrono::steady_clock::now() - saved_at < kProgressGap) continue;
    PLEDGER_TRY(save());
    saved_at = std::chrono::steady_clock::now();
    spdlog::info("fetched seal {} of {}", reader.next() - 1, last);
  }
  PLEDGER_TRY(save());
  if (shortfall && shortfall->code != chain::kOtherHistory)
    spdlog::warn("cannot fetch seal {}: {}", reader.next(), shortfall->message);
  return shortfall;
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kDamaged, error.what());
}

Result<> take_segments(store::FileSystem& disk, const ledger::CodedHistory& coded,
                       const chain::Sources& sources) {
  const auto own = chain::open_disk("this validator", disk);
  PLEDGER_TRY(own);
  chain::Sources own_first{*own};
  own_first.insert(own_first.end(), sources.begin(), sources.end());
  const auto segments = segments_from(own_first, coded);
  if (!segments) {
    spdlog::warn("{}", segments.error().message);
    return {};
  }
  for (const store::Segment& segment : *segments) {
    if (store::load_segment(disk, segment.plan.index) != segment)
      PLEDGER_TRY(save_segment(disk, segment));
  }
  return {};
}

bool gives_all(const chain::Sources& sources, const ledger::ValidatorSet& set,
               ledger::SealNumber first, ledger::SealNumber last) {
  for (chain::Reader reader(first, std::nullopt); reader.next() <= last;) {
    const auto run = reader.read(set, sources, last);
    if (!run || run->seals.empty()) return false;
  }
  return true;
}

}  // namespace pledger::validator
