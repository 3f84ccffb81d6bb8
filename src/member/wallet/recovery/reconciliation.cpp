#include "wallet/recovery/reconciliation.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/check.h"
#include "wallet/history/kept_row.h"

namespace pledger::wallet {
namespace {

// Each has at most one row, with no key.
constexpr std::string_view kEpochTable = "epoch.1";
constexpr std::string_view kOldMembersTable = "epoch.members";

// In all but the clerks' names, which the ledger does not have.
bool is_same_entry(const HistoryEntry& one, const HistoryEntry& other) {
  return ledgers_sequence_of(one.sequence) == ledgers_sequence_of(other.sequence) &&
         one.position == other.position && one.unix_time_ms == other.unix_time_ms &&
         one.what == other.what && one.change == other.change;
}

RequestState state_in(const HistoryEntry& entry) {
  RequestState state{.clerk = entry.clerk,
                     .entered_ms = entry.unix_time_ms,
                     .outcome = Outcome::committed,
                     .position = entry.position,
                     .approver = entry.approver,
                     .declined_by = entry.declined_by};
  if (const auto* own = std::get_if<Decision>(&entry.what)) {
    state.request = own->request;
    state.outcome = own->outcome;
  } else {
    const auto& [from, operation, amount, ref, details] = std::get<Transfer>(entry.what);
    state.request = {operation, ref, amount, from, 0, details};
  }
  return state;
}

}  // namespace

Result<> Reconciliation::load() {
  const auto saved = parts_.store.get_as<Saved>(kEpochTable, {});
  PLEDGER_TRY(saved);
  saved_ = saved->value_or(Saved());
  auto members = parts_.store.get_as<std::vector<std::string>>(kOldMembersTable, {});
  PLEDGER_TRY(members);
  if (*members) members_ = std::move(**members);
  PLEDGER_TRY(BlindSpot::load(parts_.store).map([this](BlindSpot saved) { blind_spot_ = saved; }));
  PLEDGER_TRY(seen_acts_.load());
  PLEDGER_TRY(renumbering_.load());
  return unverified_.load();
}

ledger::Epoch Reconciliation::epoch_read() const {
  const SharedSeal& head = parts_.host.follower().head();
  return head ? ledger::epoch_start_of(head->fields).epoch : 0;
}

bool Reconciliation::heed(const ledger::ValidatorSet& validators) {
  saved_.epoch = validators.epoch();
  save();
  const ledger::Recovery* recovery = validators.recovery_after(epoch_read());
  if (recovery == nullptr) return false;
  if (!parts_.host.follower().was_level() && !is_rereading())
    save_blind_spot(validators.last_recovery()->recovery->terms.first_position);
  if (const SharedSeal& head = parts_.host.follower().head(); head && !is_rereading()) {
    members_.clear();
    for (const notes::Member& member : head->registry().members()) {
      members_.resize(member.id);  // An exporter may know only some.
      members_.push_back(member.name);
    }
  }

  const bool has_claims = claim_open_requests();
  if (!must_read_again(validators)) return has_claims;
  insist(forget_feed());
  return true;
}

// Quick answers are not saved, so reopening takes them back.
bool Reconciliation::claim_open_requests() {
  const std::vector<SharedRecord> unsealed = parts_.book.unsealed();
  bool has_claims = false;
  for (const SharedRecord& record : unsealed) {
    const RequestState& state = record->state();
    if (!state.outcome && !parts_.outage.is_in_doubt(*record)) continue;
    unverified_.add(loss_of(state.outcome ? Loss::Kind::answer : Loss::Kind::doubt, state,
                            contract_of(state.request).about(state.request)));
    has_claims = true;
  }
  if (!has_claims && std::ranges::none_of(unsealed, [this](const SharedRecord& record) {
        return needs_a_mark(*record);
      })) {
    return false;
  }
  for (const SharedRecord& record : unsealed) {
    if (!record->first.expired()) continue;
    Past past;
    if (const RequestState& last = (record->second ? record->second : record)->state();
        last.outcome) {
      past = {last.position, last.outcome};
    } else if (parts_.outage.is_in_doubt(*record) &&
               (record->saved.admission || record->drafted_refusal)) {
      past = {Past::kUnknown, record->drafted_refusal};
    }
    if (past.outcome || record->saved.admission) past.unix_time_ms = time_of_sending(*record);
    parts_.replay.add(*record, epoch(), past);
  }
  return true;
}

// It may have committed in the lost seals, though no answer has come.
bool Reconciliation::needs_a_mark(const RequestRecord& record) const {
  if (!record.saved.admission || parts_.host.follower().self() == nullptr) return false;
  const Request& request = (record.second ? *record.second : record).request();
  Request marked = request;
  contract_of(request).replay_rules().mark_as_asked_again(marked, time_of_sending(record));
  return marked != request;
}

uint64_t Reconciliation::time_of_sending(const RequestRecord& record) const {
  const SharedSeal& head = parts_.host.follower().head();
  return std::max(record.ledger_entered_ms(), head ? head->header.unix_time_ms : 0);
}

void Reconciliation::on_caught_up(bool is_sole_witness) {
  if (blind_spot_.epoch == epoch()) return;
  const ledger::EpochStart start = ledger::epoch_start_of(parts_.host.follower().head()->fields);
  save_blind_spot(is_sole_witness ? blind_spot_.end : start.first_position);
}

void Reconciliation::save_blind_spot(ledger::Position end) {
  blind_spot_ = {epoch(), end};
  parts_.store.put(BlindSpot::kTable, {}, encode(blind_spot_));
}

// A wallet that is behind the kept seal finds out by reading on, and then heeds the recovery again.
bool Reconciliation::must_read_again(const ledger::ValidatorSet& validators) const {
  const ledger::Epoch read = epoch_read();
  const ledger::Recovery* recovery = validators.recovery_after(read);
  if (recovery == nullptr) return false;
  // A later act has passed over the whole epoch that it read.
  if (read > 0 && validators.recovery_after(read - 1) == recovery) return true;
  const ledger::KeptSeal& kept = recovery->kept;
  const Follower& follower = parts_.host.follower();
  const SharedSeal& head = follower.head();
  return (follower.failure() && is_contradiction(*follower.failure())) ||
         follower.progress().seal > kept.number ||
         (head && head->header.number == kept.number && hash_of(head->header) != kept.hash);
}

Result<> Reconciliation::forget_feed() {
  Rollback& rollback = parts_.rollback;
  spdlog::warn("a recovery has left out seals that the wallet read. It needs no restore, and {}",
               rollback.has_point() ? "goes back to before them" : "reads the ledger again");
  for (const auto& contract : parts_.contracts) {
    if (!is_rereading()) PLEDGER_TRY(contract->replay_rules().save_before_forgetting());
  }
  saved_.is_rereading = true;
  saved_.first_unchecked = rollback.has_point() ? rollback.history_end() : 0;
  save();
  parts_.store.put(kOldMembersTable, {}, encode(members_));
  // Marks, which have no operations, keep what they have read, and so never go back.
  const auto forget_in_contracts = [this](bool with_operations) -> Result<> {
    for (const auto& contract : parts_.contracts) {
      if (contract->vocabulary().operations.empty() != with_operations)
        PLEDGER_TRY(contract->forget_feed());
    }
    return {};
  };
  PLEDGER_TRY(forget_in_contracts(false));
  Follower& follower = parts_.host.follower();
  const auto forget = [&] {
    return forget_in_contracts(true).and_then([&] { return follower.forget_all(); });
  };
  return rollback.has_point() ? rollback.go(follower, parts_.marks, forget) : forget();
}

bool Reconciliation::check_history(std::span<const HistoryEntry> entries) {
  if (entries.empty()) return true;
  if (first_unchecked() == HistoryQuery::kNoEnd) return false;
  const auto shown =
      parts_.store
          .saved_history(
              {.from_sequence = first_unchecked(), .newest_first = false, .limit = entries.size()})
          .and_then(from_rows);
  if (!shown || !std::ranges::equal(*shown, entries, is_same_entry)) {
    insist(drop_unchecked_history());
    return false;
  }
  saved_.first_unchecked = shown->back().sequence + 1;
  save();
  return true;
}

Result<> Reconciliation::drop_unchecked_history() {
  const uint64_t first = std::exchange(saved_.first_unchecked, HistoryQuery::kNoEnd);
  if (first == HistoryQuery::kNoEnd) return {};
  save();
  Store& store = parts_.store;
  const auto entries =
      store.saved_history({.from_sequence = first, .newest_first = false, .limit = SIZE_MAX})
          .and_then(from_rows);
  PLEDGER_TRY(entries);
  std::vector<RequestState> answers;
  for (const HistoryEntry& entry : *entries) {
    KeptRow::erase(store, entry.position);
    if (std::holds_alternative<Opening>(entry.what)) continue;
    const bool is_own = std::holds_alternative<Decision>(entry.what);
    unverified_.add(
        loss_of(is_own ? Loss::Kind::answer : Loss::Kind::transfer, state_in(entry), entry.about));
    is_own ? answers.push_back(state_in(entry))
           : parts_.replay.transfers().on_lost(epoch(), entry.position, lasting_form(entry));
  }
  store.append(HistoryRow::erasing_from(first));
  if (!entries->empty()) renumbering_.on_cut_back(entries->back());
  return take_back(answers);
}

Result<> Reconciliation::take_back(std::span<const RequestState> lost) {
  const auto kept = kept_rounds(lost);
  PLEDGER_TRY(kept);
  PLEDGER_TRY(parts_.book.take_back(lost, *kept));
  std::set<std::tuple<std::optional<Operation>, std::string, Amount>> committed;
  for (const RequestState& answer : lost) {
    const auto& [operation, ref, amount, to, round, details] = answer.request;
    if (answer.outcome == Outcome::committed) committed.emplace(operation, ref, amount);
    const SharedRecord record = parts_.book.find_unsealed(answer.request);
    if (!record->first.expired()) continue;
    parts_.replay.add(*record, epoch(),
                      {answer.position, answer.outcome,
                       committed.contains({parts_.catalogue.followed_by(operation), ref, amount}),
                       answer.entered_ms});
  }
  return {};
}

// The book keeps only a request's last round, so those before the lost ones come from the history.
Result<std::vector<RequestState>> Reconciliation::kept_rounds(
    std::span<const RequestState> lost) const {
  constexpr size_t kPage = 1'000;
  const auto name_of = [this](const Request& request) {
    return std::pair(parts_.catalogue.refs_of(request.operation), request.ref);
  };
  std::set<std::pair<Operation, std::string>> wanted;
  for (const RequestState& answer : std::views::reverse(lost)) {
    const auto name = name_of(answer.request);
    answer.request.round > 0 ? void(wanted.insert(name)) : void(wanted.erase(name));
  }
  std::vector<RequestState> kept;
  for (HistoryQuery query{.limit = kPage}; !wanted.empty();) {
    const auto page = parts_.store.saved_history(query).and_then(from_rows);
    PLEDGER_TRY(page);
    if (page->empty()) break;
    query.until_sequence = page->back().sequence;
    for (const HistoryEntry& entry : *page) {
      const auto* own = std::get_if<Decision>(&entry.what);
      if (own == nullptr || entry.position >= lost.front().position ||
          !wanted.contains(name_of(own->request))) {
        continue;
      }
      kept.push_back(state_in(entry));
      if (own->request.round == 0) wanted.erase(name_of(own->request));
    }
  }
  std::ranges::reverse(kept);
  return kept;
}

Transfer Reconciliation::lasting_form(const HistoryEntry& entry) const {
  const auto& transfer = std::get<Transfer>(entry.what);
  return contract_of({transfer.operation}).replay_rules().lasting_form(transfer, entry.about);
}

void Reconciliation::note_arrival(const HistoryEntry& entry) {
  LostTransfers& transfers = parts_.replay.transfers();
  const Transfer arrived = lasting_form(entry);
  const ReplayRules& rules = contract_of({arrived.operation}).replay_rules();
  const bool was_lost = transfers.on_arrived(entry.position, arrived, [&](const Transfer& lost) {
    return rules.with_old_ids(arrived, lost, parts_.losses);
  });
  // What the recovery has kept was sent before its sender knew of any loss.
  if (was_lost || is_rereading()) return;
  transfers.stop_awaiting(arrived.from,
                          [&](const Transfer& lost) { return rules.overrules(arrived, lost); });
}

void Reconciliation::on_entry(HistoryEntry& entry) {
  if (parts_.replay.transfers().lacks_any() && std::holds_alternative<Transfer>(entry.what))
    note_arrival(entry);
  if (std::holds_alternative<Opening>(entry.what)) return;
  const bool is_transfer = std::holds_alternative<Transfer>(entry.what);
  const auto claim =
      unverified_.empty() ? std::nullopt : unverified_.strike(state_in(entry), is_transfer);
  renumbering_.on_entry(entry, claim && claim->state.outcome && !claim->moved_to);
  if (claim && claim->kind == Loss::Kind::answer)
    parts_.book.decide_again(claim->state, entry.position);
}

bool Reconciliation::may_have_acted_on(const Request& request, const std::string& about) const {
  return parts_.losses.may_have_acted_on(request, about) ||
         unverified_.may_have_acted_on(request) ||
         contract_of(request).replay_rules().may_have_been_answered(request, blind_spot_.end);
}

bool Reconciliation::on_seal(const SealView& seal) {
  insist(seen_acts_.on_seal(seal, parts_.host.follower().self(), epoch()));
  if ((unverified_.empty() && !is_rereading()) ||
      ledger::epoch_start_of(seal.fields).epoch < epoch())
    return false;
  insist(drop_unchecked_history());
  unverified_.conclude();
  if (!std::exchange(saved_.is_rereading, false)) return false;
  save();
  parts_.store.erase(kOldMembersTable, {});
  review_open_requests(seal);
  return true;
}

void Reconciliation::on_tip() {
  const Follower& follower = parts_.host.follower();
  if (follower.self() != nullptr) seen_acts_.on_tip(*follower.tip(), follower.self()->id);
}

void Reconciliation::review_open_requests(const SealView& head) {
  const auto is_stranger = [&](const SharedRecord& half) {
    if (!half || !half->request().to) return false;
    const notes::Member* other = head.registry().find(*half->request().to);
    return other == nullptr || (other->id < members_.size() && other->name != members_[other->id]);
  };
  Book::ByTicket open = parts_.book.pending();
  open.insert(parts_.book.held().begin(), parts_.book.held().end());
  for (const auto& [ticket, record] : open) {
    if (is_stranger(record) || is_stranger(record->second)) {
      parts_.losses.add(loss_of(Loss::Kind::dropped, record->state()));
      parts_.book.drop(record);
    } else {
      parts_.replay.add(*record, epoch(), {});
    }
  }
}

Loss Reconciliation::loss_of(Loss::Kind kind, const RequestState& state, std::string about) const {
  const std::optional<MemberId>& to = state.request.to;
  return {kind, state, std::move(about), to && *to < members_.size() ? members_[*to] : "", epoch()};
}

// Part of the change may be in memory, so nothing more may be saved. A damaged store saves nothing.
void Reconciliation::insist(const Result<>& done) const {
  if (!done && !parts_.store.storage()->damage())
    halt(done.error().message.c_str(), __FILE__, __LINE__);
}

Contract& Reconciliation::contract_of(const Request& request) const {
  return *parts_.contracts[parts_.catalogue.index_of_contract(request.operation)];
}

void Reconciliation::save() { parts_.store.put(kEpochTable, {}, encode(saved_)); }

}  // namespace pledger::wallet
