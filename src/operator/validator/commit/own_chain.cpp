#include "validator/commit/own_chain.h"

#include "base/check.h"
#include "ledger/packed_scan.h"

namespace pledger::validator {
namespace {

// Undoes what that seal changed of the voters and the governors.
std::optional<ledger::SealVote> vote_before(const ledger::SealVote& seal,
                                            const store::Archive& archive,
                                            const ledger::ValidatorSet& set) {
  const auto file = archive.read(seal.number, ledger::Part::scan);
  const auto header = file.and_then(ledger::read_header);
  if (!header) return std::nullopt;
  const auto scan = ledger::read_packed_scan(*header, *file, nullptr);
  if (!scan) return std::nullopt;
  ledger::SealVote before{seal.electorate, seal.number - 1, header->previous, seal.governors};
  bool changes_governors = false;
  for (const auto& [key, value] : scan->changes) {
    if (key.contract != ledger::kSystem) continue;
    changes_governors |= key.field == ledger::kGovernorsField;
    if (key.field != ledger::kSetUpdatesField || !key.item) continue;
    const uint64_t version = decode<uint64_t>(*key.item).value_or(UINT64_MAX);
    before.electorate = std::min(before.electorate, electorate_of(set, version));
  }
  if (!changes_governors) return before;
  const auto detail = archive.read(seal.number, ledger::Part::detail).and_then([&](ByteView bytes) {
    return ledger::read_detail(*header, bytes);
  });
  const auto governors = detail ? governors_before(scan->changes, *detail) : std::nullopt;
  if (!governors) return std::nullopt;
  before.governors = ledger::governors_hash(*governors);
  return before;
}

}  // namespace

ledger::SealVote head_vote(const ledger::Ledger& ledger, const ledger::ValidatorSet& set) {
  return {electorate_of(set), ledger.head().number, ledger.head_hash(),
          governors_hash(ledger.sealed_fields())};
}

OwnChain OwnChain::read(store::StoredLedger& stored, const ledger::ValidatorSet& set,
                        const ledger::SealVote& certified) {
  OwnChain chain(head_vote(stored.ledger(), set));
  const ledger::Electorate earliest =
      std::max(certified.electorate, {.epoch = chain.signers().epoch});
  while (chain.seals_.front().number > std::max<ledger::SealNumber>(certified.number, 1) &&
         (chain.seals_.size() < ledger::kWindowSeals ||
          (certified.number > 0 && chain.signers() > earliest))) {
    const auto before = vote_before(chain.seals_.front(), stored.archive(), set);
    if (!before || before->electorate < earliest) break;
    chain.seals_.push_front(*before);
  }
  return chain;
}

// The voters of a new epoch have the banks' word, and wait for no handover.
void OwnChain::add(const ledger::SealVote& seal) {
  PLEDGER_CHECK(seal.number == head() + 1);
  if (seal.electorate.epoch > signers().epoch) seals_.clear();
  seals_.push_back(seal);
}

void OwnChain::note_certified(ledger::SealNumber number) {
  PLEDGER_CHECK(number <= head());
  while (seals_.front().number < number) seals_.pop_front();
}

ledger::SealNumber OwnChain::last_to_sign() const {
  const auto turn = std::ranges::upper_bound(seals_, signers(), {}, &ledger::SealVote::electorate);
  return turn == seals_.end() ? head() : turn->number;
}

const ledger::SealVote* OwnChain::find(ledger::SealNumber number) const {
  const ledger::SealNumber first = seals_.front().number;
  return number < first || number > head() ? nullptr : &seals_[number - first];
}

std::optional<ledger::SealVote> OwnChain::vote_for(ledger::SealNumber number) const {
  const ledger::SealVote* seal = find(number);
  if (seal == nullptr || number > last_to_sign()) return std::nullopt;
  return ledger::SealVote{signers(), number, seal->hash, seal->governors};
}

bool OwnChain::fits(const ledger::SealVote& vote) const {
  const ledger::SealVote* seal = find(vote.number);
  const ledger::SealVote* before = find(vote.number - 1);
  return seal != nullptr && seal->hash == vote.hash &&
         vote.electorate >= (before != nullptr ? before : seal)->electorate;
}

bool OwnChain::contradicts(const ledger::SealVote& vote) const {
  const ledger::SealVote* seal = find(vote.number);
  return seal != nullptr && seal->hash != vote.hash;
}

}  // namespace pledger::validator
