#include "consortium/api/fates.h"

#include "consortium/api/chronicle.h"
#include "contracts/pool/wallet/state_of.h"
#include "ledger/period_end.h"
#include "wallet/chronicle_tables.h"

namespace pledger::consortium {
namespace {

using wallet::kFatesTable;

struct Saved {
  Bytes proposal;
  Fate fate{};
  uint64_t unix_time_ms = 0;
};

bool changes_the_agenda(const wallet::SealView& seal) {
  // A member locks itself with no act.
  return !seal.acts.empty() || notes::Registry::is_outdated_by(seal.changes) ||
         std::ranges::any_of(seal.changes, [](const auto& change) {
           return change.key.contract == pool::contract() && change.key.field == pool::kPostsField;
         });
}

Bytes row_of(const Fates::Entry& entry) {
  return encode(Saved{encode_proposal(entry.proposal), entry.fate, entry.unix_time_ms});
}

Fates::Entry expired(const Proposal& proposal) {
  return {proposal, Fate::expired, proposal.expires_unix_ms};
}

}  // namespace

bool Chronicle::heeds(const wallet::SealView* before, const wallet::SealView& seal) {
  return before == nullptr || changes_the_agenda(seal) ||
         ledger::next_period_end(before->fields, before->header.unix_time_ms)
                 .value_or(UINT64_MAX) <= seal.header.unix_time_ms;
}

std::string_view to_string(Fate fate) {
  constexpr std::array kNames{"open", "enacted", "voided", "expired", "lapsed"};
  return kNames.at(static_cast<size_t>(fate));
}

Result<> Fates::attach(wallet::Store& store, const wallet::Follower* follower) {
  follower_ = follower;
  store_ = &store;
  const auto rows = store.list_as<Saved>(kFatesTable);
  PLEDGER_TRY(rows);
  for (const Saved& saved : *rows) {
    const Result<Proposal> proposal = decode_proposal(saved.proposal);
    PLEDGER_TRY(proposal);
    entries_.emplace(hash_of(*proposal), Entry{*proposal, saved.fate, saved.unix_time_ms});
  }
  return {};
}

std::vector<Fates::Entry> Fates::closed(uint64_t now_ms) const {
  std::vector<Entry> closed;
  for (const auto& [hash, entry] : entries_) {
    if (entry.fate != Fate::open) {
      closed.push_back(entry);
    } else if (entry.proposal.expires_unix_ms < now_ms) {
      closed.push_back(expired(entry.proposal));
    }
  }
  std::ranges::stable_sort(closed, std::greater(), &Entry::unix_time_ms);
  if (closed.size() > kMostKept) closed.erase(closed.begin() + kMostKept, closed.end());
  return closed;
}

void Fates::on_seal(const wallet::SealView& seal, std::span<const wallet::Finding>) {
  // The wallet reads the ledger again, perhaps because a recovery has left out some acts.
  if (seal.header.number == 1) {
    for (const auto& [hash, entry] : std::exchange(entries_, {}))
      store_->erase(kFatesTable, encode(hash));
  }
  if (!changes_the_agenda(seal)) return;
  const uint64_t now_ms = seal.header.unix_time_ms;
  const PublicView view{seal.fields, pool::state_of(seal), now_ms};
  for (const ledger::ActNotice& act : seal.acts) {
    if (const auto proposal = decode_proposal(act.proposal))
      put({*proposal, Fate::enacted, now_ms});
  }
  const std::vector<OpenProposal> agenda = agenda_of(view);
  for (const auto& [hash, entry] : entries_) {
    if (entry.fate != Fate::open || std::ranges::count(agenda, hash, &OpenProposal::hash) > 0)
      continue;
    const Proposal& proposal = entry.proposal;
    put(proposal.expires_unix_ms < now_ms
            ? expired(proposal)
            : Entry{proposal, check_open(view, proposal) ? Fate::lapsed : Fate::voided, now_ms});
  }
  for (const OpenProposal& open : agenda) {
    const auto known = entries_.find(open.hash);
    if (known == entries_.end() || known->second.fate != Fate::open)
      put({open.proposal, Fate::open, now_ms});
  }
  forget_oldest();
}

void Fates::add_to(wallet::Departure& departure) const {
  for (const auto& [hash, entry] : entries_)
    departure.rows[std::string(kFatesTable)][encode(hash)] = row_of(entry);
}

void Fates::put(const Entry& entry) {
  constexpr size_t kManyFirms = 20;
  const Admit* admit = std::get_if<Admit>(&entry.proposal.measure);
  const notes::Member* self = follower_ != nullptr ? follower_->self() : nullptr;
  const bool is_bank = self != nullptr && self->role == notes::Role::bank;
  if (!is_bank && admit != nullptr && admit->members.size() > kManyFirms) return;
  const ProposalHash hash = hash_of(entry.proposal);
  store_->put(kFatesTable, encode(hash), row_of(entry));
  entries_.insert_or_assign(hash, entry);
}

void Fates::forget_oldest() {
  std::vector<std::pair<uint64_t, ProposalHash>> closed;
  for (const auto& [hash, entry] : entries_) {
    if (entry.fate != Fate::open) closed.emplace_back(entry.unix_time_ms, hash);
  }
  std::ranges::sort(closed, std::greater());
  for (size_t at = kMostKept; at < closed.size(); ++at) {
    store_->erase(kFatesTable, encode(closed[at].second));
    entries_.erase(closed[at].second);
  }
}

}  // namespace pledger::consortium
