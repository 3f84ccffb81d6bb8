#include "validator/history/coding_rounds.h"

#include "validator/commit/holders.h"

namespace pledger::validator {
namespace {

constexpr Duration kHoldingAskGap = 500ms;
constexpr Duration kReportLife = 4 * kHoldingAskGap;

}  // namespace

CodingRounds::CodingRounds(Context& context, const Ordering& ordering, const Head& head,
                           std::shared_ptr<const store::Archive> archive, Events events)
    : context_(context),
      ordering_(ordering),
      head_(head),
      archive_(std::move(archive)),
      events_(std::move(events)),
      cutter_(context.setup.policy.history.sizes, head.coded.through) {}

void CodingRounds::leader_changed() {
  led_term_ = ordering_.leads() ? std::optional(ordering_.core().term()) : std::nullopt;
  earlier_entries_ = ordering_.core().status(context_.now()).last;
  plan_.reset();
  heard_.clear();
  ask_at_ = {};
}

bool CodingRounds::is_active() const {
  return (codes_more() || head_.coded.segments > 0) && ordering_.leads() &&
         led_term_ == ordering_.core().term();
}

// A set that has shrunk may keep old shards and code no new ones.
bool CodingRounds::codes_more() const {
  return ledger::is_coded_among(head_.validators->set->voters().size());
}

bool CodingRounds::has_work() const {
  return is_active() && codes_more() &&
         (plan_ || cutter_.due() || cutter_.measured() < head_.seal.number);
}

void CodingRounds::progressed() {
  if (plan_ && plan_->index < head_.coded.segments) plan_.reset();
  cutter_.advance_to(head_.coded.through);
}

void CodingRounds::receive(ValidatorId from, const HoldingReport& report) {
  if (!is_active() || report.term != ordering_.core().term()) return;
  const auto before = std::exchange(heard_[from], {report, context_.now()}).report.planned;
  if (report.planned && report.planned != before && !is_signed(from, *report.planned)) {
    heard_[from].report.planned.reset();
  }
  if (report.planned && due_record()) events_.record_due();
}

bool CodingRounds::is_signed(ValidatorId holder, const CodedSegment& coded) const {
  return plan_ && coded.index == plan_->index &&
         crypto::is_signed_by(
             context_.validators()->ever()[holder].info.signer,
             hash_of_holding(context_.rules.ledger(), {coded.index + 1, plan_->last, coded.hash}),
             coded.signature);
}

void CodingRounds::tick() {
  if (!is_active()) return;
  plan_if_due();
  if (!measuring_ && !cutter_.due() && cutter_.measured() < head_.seal.number) measure();
  if (context_.now() >= ask_at_) ask();
}

void CodingRounds::measure() {
  measuring_ = true;
  offload(
      context_.threads.readers, context_.threads.loop,
      [cutter = cutter_, archive = archive_, head = head_.seal.number]() mutable {
        Result<> measured = cutter.measure(*archive, head);
        return std::pair(std::move(cutter), std::move(measured));
      },
      lifetime_.guard([this](std::pair<store::SegmentCutter, Result<>> result) {
        measuring_ = false;
        cutter_ = std::move(result.first);
        if (!result.second) events_.seal_damaged(cutter_.measured() + 1);
        cutter_.advance_to(head_.coded.through);
      }));
}

void CodingRounds::plan_if_due() {
  const auto last = cutter_.due();
  if (plan_ || !last || !codes_more() || head_.applied < earlier_entries_) return;
  plan_ = store::plan_after(head_.coded, *last, head_.validators->set->voters(),
                            context_.setup.policy.history.sizes.block_bytes);
  ask_at_ = {};
}

void CodingRounds::ask() {
  ask_at_ = context_.now() + kHoldingAskGap;
  const HoldingWanted wanted{ordering_.core().term(), plan_, may_fail()};
  context_.broadcast(wanted);
  events_.ask_self(wanted);
}

// The core learns a new nonce before it logs that start's rejoin.
bool CodingRounds::is_current(ValidatorId id, const Heard& heard) const {
  return head_.validators->set->phase_of(id) == ledger::Phase::voting &&
         heard.report.term == ordering_.core().term() && context_.now() - heard.at < kReportLife &&
         ordering_.core().trusted_nonce(id, context_.now()) == heard.report.nonce;
}

std::optional<RecordSegment> CodingRounds::due_record() const {
  // While the voters change, holdings would have to be enough in both sets.
  const order::NodeIds& voters = head_.validators->set->voters();
  const order::Membership& membership = ordering_.core().membership();
  if (!plan_ || !codes_more() || membership.is_joint() || membership.voters != voters)
    return std::nullopt;
  // The plan may be older than the set.
  const size_t shards = std::max<size_t>(plan_->needed, ledger::shards_needed(voters.size()));
  std::map<ledger::SegmentHash, std::vector<ledger::Holding>> by_hash;
  for (const auto& [id, heard] : heard_) {
    const auto& planned = heard.report.planned;
    if (!planned || planned->index != plan_->index || !is_current(id, heard)) continue;
    by_hash[planned->hash].push_back({id, heard.report.nonce});
  }
  for (auto& [hash, holdings] : by_hash) {
    if (holdings.size() < ledger::holders_needed(voters.size(), shards)) continue;
    RecordSegment record{.coded = {plan_->index + 1, plan_->last, hash, std::move(holdings)}};
    for (const ledger::Holding& holding : record.coded.holdings) {
      record.signatures.push_back(heard_.at(holding.holder).report.planned.value().signature);
    }
    return record;
  }
  return std::nullopt;
}

ValidatorId CodingRounds::may_fail() const {
  const size_t whole = std::ranges::count_if(heard_, [&](const auto& entry) {
    return entry.second.report.holds_all && is_current(entry.first, entry.second);
  });
  return whole - std::min<size_t>(whole, context_.size() / 2 + 1);
}

}  // namespace pledger::validator
