#include "wallet/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "wallet/history/kept_row.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUnreadableTable = "unreadable_rows";  // By position.

}  // namespace

Result<> Reader::open(Storage& storage, Outbox& outbox, const Follower& follower) {
  outbox_ = &outbox;
  follower_ = &follower;
  is_rereading_ = parts_.recovery.is_rereading();
  const auto newest =
      storage.history({.until_sequence = parts_.recovery.first_unchecked(), .limit = 1})
          .and_then(from_rows);
  PLEDGER_TRY(newest);
  if (!newest->empty()) history_ = HistoryBuilder(newest->front().after);
  return parts_.store.list_as<ledger::Position>(kUnreadableTable).map([&](const auto& positions) {
    if (!positions.empty()) stop_at(positions.front());
  });
}

void Reader::on_seal(const SealView& seal, std::span<const Finding> findings) {
  if (seal.header.end > seal.tree.first()) parts_.book.on_new_root(seal.header.number);
  for (const auto& contract : parts_.contracts) contract->on_seal(seal);
  const bool must_reopen = parts_.recovery.before_rows_of(seal);
  has_read_seal_before_ = is_rereading_ && !must_reopen;
  if (is_rereading_) {
    read_again(seal, findings);
  } else {
    for (const Finding& finding : findings) record(seal, finding, read(seal, finding));
  }
  record_history(seal);
  withdraw_lookalikes();
  if (must_reopen) return parts_.reopen();
  parts_.recovery.after_rows();
  const bool has_requests = !parts_.book.pending().empty();
  if (has_requests || !findings.empty()) outbox_->wake();
}

void Reader::record(const SealView& seal, const Finding& finding, std::vector<HistoryLine> lines) {
  Book::Source source = source_of(seal, finding, lines);
  // The book of a wallet that has turned back lacks the rounds before a request's last.
  if (source.origin.is_forgotten && !has_read_seal_before_ && parts_.observers.on_forgotten)
    parts_.observers.on_forgotten(finding.position);
  for (HistoryLine& line : lines) {
    source.is_overtaken = line.is_overtaken;
    const std::optional<Bytes> details = std::move(line.details_as_entered);
    HistoryEntry& entry = history_.add(seal.header, finding.position, std::move(line));
    parts_.recovery.on_entry(entry);
    const auto* decision = std::get_if<Decision>(&entry.what);
    if (decision == nullptr) continue;
    Decision answer = *decision;
    if (details) answer.request.details = *details;
    settle(answer, source, entry);
  }
}

std::vector<HistoryLine> Reader::read(const SealView& seal, Finding finding) {
  const bool is_own = finding.sender == follower_->self()->id;
  const auto made =
      is_own ? outbox_->on_sealed(finding.scan->leaf, finding.position) : std::nullopt;
  if (made) {
    finding.detail = &made->detail;
  } else if (is_own) {
    PLEDGER_CHECK(finding.detail != nullptr);
    outbox_->drop_rivals(finding.detail->nullifiers);
  }
  for (const auto& contract : parts_.contracts) {
    if (made && made->contract != contract.get()) continue;
    // Marks, which have no operations, keep what they have read.
    if (has_read_seal_before_ && contract->vocabulary().operations.empty()) {
      contract->read_again(finding);
      continue;
    }
    auto lines = contract->read(seal, finding, made ? std::optional(made->draft) : std::nullopt);
    if (!lines) continue;
    // After a recovery too, since the root above a light wallet's row may be one that was lost.
    if (!lines->empty()) KeptRow::of(seal.header, finding).save(parts_.store);
    return std::move(*lines);
  }
  // Any contract can copy a tag, so most such rows mean nothing. But the relations of this
  // wallet's contracts derive the tag from the sender's key, so such a row is the member's.
  const auto is_named = [&](const auto& contract) {
    const Vocabulary& words = contract->vocabulary();
    return words.id == finding.detail->contract ||
           std::ranges::count(words.earlier_ids, finding.detail->contract) > 0;
  };
  if (is_own && !is_rereading_ && std::ranges::any_of(parts_.contracts, is_named)) {
    parts_.store.put(kUnreadableTable, ordered_key(finding.position), encode(finding.position));
    stop_at(finding.position);
  }
  return {};
}

// As long as the history agrees with the seals, they are for the contracts alone.
void Reader::read_again(const SealView& seal, std::span<const Finding> findings) {
  std::vector<std::vector<HistoryLine>> rows;
  HistoryBuilder known = history_;
  for (const Finding& finding : findings) {
    for (const HistoryLine& line : rows.emplace_back(read(seal, finding)))
      known.add(seal.header, finding.position, line);
  }
  if (parts_.recovery.check_history(known.take())) {
    history_ = known;
    return;
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    // The history that differed has gone with its rows, and one may have had this position.
    if (!rows[row].empty()) KeptRow::of(seal.header, findings[row]).save(parts_.store);
    record(seal, findings[row], std::move(rows[row]));
  }
}

// The row may answer a pending request. Under a later root the ledger would take that one again.
void Reader::stop_at(ledger::Position position) {
  if (fault_) return;
  fault_ = {"unreadable_row",
            "this wallet cannot read its member's transaction at position " +
                std::to_string(position) +
                ", so it makes no more; restore it from its seed with the newest release"};
  spdlog::error("{}", fault_->message);
  outbox_->stop();
}

Book::Source Reader::source_of(const SealView& seal, const Finding& finding,
                               std::span<const HistoryLine> lines) const {
  std::vector<RecordView> entries;
  for (const HistoryLine& line : lines) {
    const auto* decision = std::get_if<Decision>(&line.what);
    if (decision != nullptr) entries.push_back(parts_.book.find_unsealed(decision->request));
  }
  return {finding.scan->leaf,
          origin_of(parts_.host.key(), parts_.host.store_id(), parts_.host.restored_ms(),
                    finding.scan->delivery.salt, seal.header.number, entries),
          finding.position, seal.header.unix_time_ms};
}

void Reader::settle(const Decision& decision, const Book::Source& source, HistoryEntry& entry) {
  const SharedRecord record = parts_.book.find_unsealed(decision.request);
  if (record) outbox_->drop_rival(*record);
  const bool was_known =
      record &&
      (record->state().outcome || parts_.catalogue.may_be_one(record->request(), decision.request));
  if (!was_known && decision.outcome == Outcome::committed && !parts_.book.pending().empty())
    unforeseen_.push_back(decision.request);
  // No clerk is named, so none is told to act a second time.
  if (record && parts_.book.clerk_acts_on(decision) &&
      parts_.recovery.may_have_acted_on(decision.request, entry.about)) {
    record->saved.state.clerk = kUnknownClerk;
  }
  // Whichever copy has asked for a lost request again, those who entered and approved it stay.
  Book::Source known = source;
  known.repeats_an_answer =
      record && parts_.recovery.on_answered(*record, decision) &&
      (!parts_.book.clerk_acts_on(decision) || record->state().clerk == kUnknownClerk);
  RequestState state = parts_.book.archive(decision, known);
  if (record && !is_rereading_) {
    parts_.contracts[parts_.catalogue.index_of_contract(decision.request.operation)]->on_settled(
        *record);
  }
  entry.clerk = std::move(state.clerk);
  entry.approver = std::move(state.approver);
  entry.declined_by = std::move(state.declined_by);
}

// Once all rows are read, since a later one may answer the lookalike itself. What moves no money is
// put in order by its contract, and a recovery's steps were taken once already.
void Reader::withdraw_lookalikes() {
  for (const Request& commit : std::exchange(unforeseen_, {})) {
    if (parts_.catalogue.whole_sum_of(commit) == Amount{}) continue;
    for (const SharedRecord& record : parts_.book.pending_like(commit)) {
      if (record->saved.ruling || record->state().clerk == kWalletsOwnName ||
          parts_.host.replay().is_step(*record)) {
        continue;
      }
      const bool is_free = outbox_->recall(record);
      if (!record->saved.ruling) parts_.book.rule(*record, Outcome::withdrawn, kAsLookalike);
      if (is_free && !is_rereading_) parts_.recovery.hand_over(record);
    }
  }
}

void Reader::record_history(const SealView& seal) {
  std::vector<HistoryEntry> entries = history_.take();
  if (entries.empty()) return;
  for (const HistoryEntry& entry : entries) parts_.store.append(to_row(entry, seal.registry()));
  if (!parts_.observers.on_history) return;
  parts_.loop.post(lifetime_.guard([this, entries = std::move(entries)] {
    for (const HistoryEntry& entry : entries) parts_.observers.on_history(entry);
  }));
}

}  // namespace pledger::wallet
