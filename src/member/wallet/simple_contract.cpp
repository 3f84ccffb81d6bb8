#include "wallet/simple_contract.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "notes/decline.h"
#include "notes/earlier_keys.h"
#include "notes/ref.h"
#include "wallet/requests/authorship.h"

namespace pledger::wallet {
namespace {

constexpr uint8_t kMemoVersion = 1;

}  // namespace

Result<> SimpleContract::open(Host& host) {
  host_ = &host;
  viewing_key_ = notes::viewing_key(host.key());
  return load();
}

ledger::ContractId SimpleContract::relation_at(const SealView& seal) const {
  for (const ledger::ContractId& id : vocabulary().earlier_ids) {
    if (seal.fields.contains(ledger::kSystem, ledger::kContractsField, id)) return id;
  }
  return vocabulary().id;
}

Result<> SimpleContract::check(const SealView& head, const notes::Member& self,
                               const Request& request) const {
  if (!head.fields.contains(ledger::kSystem, ledger::kContractsField, relation_at(head))) {
    return fail("not_deployed",
                "the banks have not yet deployed the " + std::string(vocabulary().name));
  }
  PLEDGER_TRY(check_request(head, self, request));
  const auto outcome = refusal(head, self, request);
  if (!outcome) return {};
  const auto& reason =
      *std::ranges::find(vocabulary().refusals, outcome, &Vocabulary::Reason::code);
  return fail(std::string(reason.name), std::string(reason.message));
}

Result<Request> SimpleContract::restate(const RequestState& state, ledger::Position was_at,
                                        const LostTransfers& /*transfers*/) const {
  const Request& request = state.request;
  const Follower& follower = host_->follower();
  const Result<> fit = check(*follower.head(), *follower.self(), request);
  // What the ledger once allowed may lack only an act of the banks, such as a reinstatement.
  if (!fit && (fit.error().code == "not_found" ||
               (fit.error().code == "not_allowed" && was_at < Past::kUnknown))) {
    return fail(LostTransfers::kAwaited, fit.error().message);
  }
  return request;
}

void SimpleContract::on_entered(const RecordView& record) {
  if (record->state().is_held || record->awaits_confirmation()) {
    waiting_.erase(record->ticket());
  } else {
    waiting_.emplace(record->ticket(), record);
  }
}

void SimpleContract::on_settled(const RequestRecord& record) {
  waiting_.erase(record.ticket());
  is_confirmed_.erase(record.ticket());
}

Outcome SimpleContract::judge(const SealView& head, const RequestRecord& record) const {
  if (record.saved.ruling) return *record.saved.ruling;
  return refusal(head, *host_->follower().self(), record.request()).value_or(Outcome::committed);
}

bool SimpleContract::may_draft(const SealView& head, const RequestRecord& record) const {
  if (!host_->awaits_mail()) return true;
  if (host_->follower().head()->header.end < record.mail_end) return false;
  const auto asked = is_confirmed_.find(record.ticket());
  return asked == is_confirmed_.end() || asked->second || judge(head, record) == Outcome::committed;
}

std::optional<Draft> SimpleContract::next(const SealView& head) {
  if (waiting_.empty() || (is_serial(head) && !started_.empty())) return std::nullopt;
  if (!may_draft(head, *waiting_.begin()->second)) return std::nullopt;
  const RecordView record = waiting_.extract(waiting_.begin()).mapped();
  const Outcome outcome = judge(head, *record);
  const Draft::Id id = next_draft_++;
  started_[id] = {record, outcome};
  is_confirmed_.emplace(record->ticket(), false);
  host_->confirm(lifetime_.guard([this, ticket = record->ticket()] {
    if (is_confirmed_.contains(ticket)) is_confirmed_[ticket] = true;
    host_->wake();
  }));
  const HintTurn turn = host_->take_turn(receiver_of(head, record->request()), /*most_cut=*/{});
  return Draft{.id = id,
               .items = {{record, outcome}},
               .build = [built = build_with_outcome(head, record, outcome, turn)] { return built; },
               .turn = turn};
}

Result<Built> SimpleContract::build_with_outcome(const SealView& head, const RecordView& record,
                                                 Outcome outcome, const HintTurn& turn) const {
  const Request& request = record->request();
  const Decision decision{request, outcome};
  const auto sender = head.registry().membership(host_->key());
  PLEDGER_TRY(sender);
  const auto earlier_keys = earlier_keys_of(head.fields, head.registry(), viewing_key_);
  PLEDGER_TRY(earlier_keys);
  notes::Frame frame{
      .key = host_->key(),
      .sender = *sender,
      .salt = salt_for(host_->key(), host_->store_id(), head.header.number, {&record, 1}),
      .requests = {encode(request.operation, request.ref, request.round)},
      .memo = encode_versioned(kMemoVersion, decision),
      .earlier_keys = *earlier_keys,
      .counters = turn.counters};
  if (decision.outcome == Outcome::committed) return build(head, request, std::move(frame));
  auto witness = std::make_shared<notes::DeclineWitness>(relation_at(head), std::move(frame));
  return notes::assemble({head.ledger, witness->id}, witness->frame, head.anchor(),
                         witness->transcript())
      .map([&](notes::Framed&& framed) { return Built{std::move(framed.statement), witness}; });
}

// A refusal's transcript says nothing of its reason, so the ledger cannot check it. The wallet
// does, on a seal that is no older than the request.
Review SimpleContract::review(Draft::Id draft) {
  const auto& [record, outcome] = started_.at(draft);
  if (outcome == Outcome::committed) return Review::send;
  if (!is_confirmed_.at(record->ticket())) return Review::wait;
  return judge(*host_->follower().tip(), *record) == outcome ? Review::send : Review::drop;
}

void SimpleContract::on_dropped(Draft::Id draft) {
  on_entered(started_.extract(draft).mapped().record);
}

namespace {

std::optional<Decision> decision_in(ByteView memo, const Vocabulary& vocabulary,
                                    const notes::Registry& registry) {
  auto decision = decode_versioned<Decision>(kMemoVersion, memo);
  if (!decision) return std::nullopt;
  const auto& [request, outcome] = *decision;
  const bool has_known_outcome =
      outcome == Outcome::committed || outcome == Outcome::rejected ||
      outcome == Outcome::withdrawn ||
      std::ranges::count(vocabulary.refusals, outcome, &Vocabulary::Reason::code) > 0;
  const bool has_known_operation = std::ranges::count(vocabulary.operations, request.operation,
                                                      &Vocabulary::OperationName::code) > 0;
  if (!has_known_outcome || !has_known_operation || !notes::normalise_ref(request.ref) ||
      (request.to && registry.find(*request.to) == nullptr)) {
    return std::nullopt;
  }
  return std::move(*decision);
}

}  // namespace

std::optional<std::vector<HistoryLine>> SimpleContract::read(const SealView& seal,
                                                             const Finding& finding,
                                                             std::optional<Draft::Id> draft) {
  if (draft) started_.erase(*draft);
  for (const ledger::ContractId& id : vocabulary().earlier_ids) {
    if (!seal.fields.contains(ledger::kSystem, ledger::kContractsField, id)) continue;
    if (auto lines = read_as(id, seal, finding)) return lines;
  }
  return read_as(vocabulary().id, seal, finding);
}

std::optional<std::vector<HistoryLine>> SimpleContract::read_as(const ledger::ContractId& relation,
                                                                const SealView& seal,
                                                                const Finding& finding) {
  const notes::Scope scope{seal.ledger, relation};
  const MemberId self = host_->follower().self()->id;
  std::vector<HistoryLine> lines;
  if (finding.sender != self) {
    // Without the detail row, since a restore has it where a running wallet does not.
    const auto note =
        open_received(scope, seal.registry(), *finding.key, self, finding.sender, *finding.scan);
    if (!note) return std::nullopt;
    if (auto transfer = on_received(seal, finding, *note)) lines.push_back({std::move(*transfer)});
    return lines;
  }
  const auto own =
      open_own(scope, seal.registry(), *finding.key, self, *finding.scan, *finding.detail);
  if (!own) return std::nullopt;
  // A transaction with no memo answers no request.
  if (!own->record.memo.empty()) {
    if (auto decision = decision_in(own->record.memo, vocabulary(), seal.registry())) {
      lines.push_back({std::move(*decision)});
    } else if (notes::address_of(*finding.key) == notes::address_of(viewing_key_)) {
      return std::nullopt;
    } else {
      // The relation leaves the memo free, so a thief of that key could write anything there.
      spdlog::warn(
          "history leaves out the transaction at position {}, which a replaced key made "
          "and which names no request",
          finding.position);
    }
  }
  on_sent(seal, finding.position, *own);
  return lines;
}

}  // namespace pledger::wallet
