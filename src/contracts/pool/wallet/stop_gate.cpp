#include "contracts/pool/wallet/stop_gate.h"

#include "contracts/pool/wallet/codes.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kOnTheirWayTable = "on_their_way.1";  // By ticket.

}  // namespace

Result<> StopGate::load() {
  return host_.store().list_as<Row>(kOnTheirWayTable).map([&](const std::vector<Row>& rows) {
    for (const Row& row : rows) remember(row);
  });
}

// Release 0.3 kept no such list, but it saved each attempt at an acceptance.
void StopGate::on_entered(const wallet::RequestRecord& record) {
  if (record.earlier_attempts.empty()) return;
  remember({record.request().to.value(), false, record.ticket()});
}

void StopGate::count_as_sent(const wallet::RequestRecord& stop) {
  remember({stop.request().to.value(), true, stop.ticket()});
}

std::vector<wallet::Ticket> StopGate::on_settled(wallet::Ticket ticket) {
  const auto row = from_earlier_run_.extract(ticket);
  if (!row) return {};
  by_line_.erase(row.mapped());
  host_.store().erase(kOnTheirWayTable, wallet::ordered_key(ticket));
  const MemberId line = row.mapped().line;
  if (row.mapped().is_stop || has_listed(line, false)) return {};
  std::vector<wallet::Ticket> freed;
  for (auto next = by_line_.lower_bound({line}); next != by_line_.end() && next->line == line;
       ++next) {
    freed.push_back(next->ticket);
  }
  return freed;
}

bool StopGate::holds_back(const wallet::RequestRecord& record) const {
  const Operation operation = from_wallet(record.request().operation);
  if (operation == Operation::stop) return has_listed(record.request().to.value(), false);
  return operation == Operation::accept && !was_sent(record.ticket()) &&
         has_listed(record.request().to.value(), true);
}

void StopGate::on_drafted(const wallet::Draft& draft) {
  for (const DraftId replaced : draft.replaces) on_gone(replaced);
  Passing passing;
  for (const auto& [record, outcome] : draft.items) {
    const Operation operation = from_wallet(record->request().operation);
    if (outcome != wallet::Outcome::committed) continue;
    if (operation != Operation::stop && operation != Operation::accept) continue;
    passing.line = record->request().to.value();
    (operation == Operation::stop ? passing.stops : passing.acceptances)
        .push_back(record->ticket());
  }
  if (passing.stops.empty() && passing.acceptances.empty()) return;
  // The outbox syncs the store during the proof, so most drafts need no sync of their own.
  const auto is_rival = [&](const auto& each) { return passing.clashes_with(each.second); };
  if (std::ranges::none_of(drafts_, is_rival)) list(passing, true);
  drafts_[draft.id] = std::move(passing);
}

bool StopGate::set_stage(DraftId draft, Stage stage) {
  const auto found = drafts_.find(draft);
  return found != drafts_.end() && std::exchange(found->second.stage, stage) != stage;
}

void StopGate::on_gone(DraftId draft) {
  if (auto gone = drafts_.extract(draft)) unlist(gone.mapped());
}

bool StopGate::let_through(DraftId draft) {
  const auto found = drafts_.find(draft);
  if (found == drafts_.end()) return true;
  Passing& own = found->second;
  const bool must_wait = std::ranges::any_of(drafts_, [&](const auto& each) {
    const auto& [id, other] = each;
    return own.clashes_with(other) &&
           (other.stage == Stage::sent || (id < draft && other.stage == Stage::coming));
  });
  if (must_wait) return false;
  if (own.listing) return *own.listing;
  for (auto& [id, other] : drafts_) {
    if (own.clashes_with(other)) unlist(other);
  }
  list(own, false);
  host_.store().when_durable(lifetime_.guard([this, listing = own.listing] {
    *listing = true;
    host_.wake();
  }));
  return false;
}

bool StopGate::Passing::clashes_with(const Passing& other) const {
  return line == other.line && ((!stops.empty() && !other.acceptances.empty()) ||
                                (!acceptances.empty() && !other.stops.empty()));
}

std::vector<StopGate::Row> StopGate::Passing::rows() const {
  std::vector<Row> all;
  all.reserve(stops.size() + acceptances.size());
  for (const wallet::Ticket ticket : stops) all.push_back({line, true, ticket});
  for (const wallet::Ticket ticket : acceptances) all.push_back({line, false, ticket});
  return all;
}

bool StopGate::has_listed(MemberId line, bool is_stop) const {
  const auto next = by_line_.lower_bound({line, is_stop});
  return next != by_line_.end() && next->line == line && next->is_stop == is_stop;
}

void StopGate::remember(const Row& row) {
  from_earlier_run_[row.ticket] = row;
  by_line_.insert(row);
}

void StopGate::list(Passing& passing, bool is_durable_in_time) {
  passing.listing = std::make_shared<bool>(is_durable_in_time);
  for (const Row& row : passing.rows()) {
    host_.store().put(kOnTheirWayTable, wallet::ordered_key(row.ticket), encode(row));
  }
}

void StopGate::unlist(Passing& passing) {
  if (!std::exchange(passing.listing, nullptr)) return;
  for (const Row& row : passing.rows()) {
    if (!was_sent(row.ticket))
      host_.store().erase(kOnTheirWayTable, wallet::ordered_key(row.ticket));
  }
}

}  // namespace pledger::pool
