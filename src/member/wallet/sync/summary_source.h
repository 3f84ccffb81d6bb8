// The source that reads summaries, and fetches the rows of its hits in slots.
#pragma once

#include "wallet/link/slots.h"
#include "wallet/sync/source.h"
#include "wallet/sync/summary_feed.h"
#include "wallet/sync/unsettled.h"

namespace pledger::wallet {

// It is started only once. See light_source for when a wallet can use it.
class SummarySource final : public SealSource {
 public:
  explicit SummarySource(const SourceParts& parts);

  void start() override;
  void stop() override;
  void need_mail_before(ledger::Position end) override { slots_.need_before(end); }
  void on_placed(const FoundRow& row) override;
  bool may_name_tip() const override { return unsettled_.may_name_tip(); }
  void add_to(Progress& progress) const override;
  std::map<notes::MemberId, size_t> waiting_rows_by_sender() const override;
  std::optional<CutsByBank> unread_cuts() const override { return unsettled_.unread_cuts(); }

  void hurry() { slots_.hurry(); }
  ledger::Position served_from() const { return slots_.served_from(); }
  ledger::SealNumber last_seal() const { return feed_ ? feed_->last().header.number : 0; }
  // The oldest position of which it needs a row or a hint.
  ledger::Position needed_from() const;
  // The member's transactions that it has had to fetch, since this run did not make them.
  size_t rows_from_elsewhere() const { return rows_from_elsewhere_; }

 private:
  void on_summary(HintSearch::Searched searched, bool is_certified);
  void fetch_hits_up_to(const SealView& seal);
  void on_row(ledger::Position position, const protocol::Fetched& fetched);
  void use_placed();
  void settle();
  void fail_with(const Error& error);

  const SourceParts parts_;
  Unsettled unsettled_;
  Slots slots_;
  std::optional<SummaryFeed> feed_;
  std::map<ledger::Position, FoundRow> placed_;  // Until their summaries come.
  std::map<ledger::Position, Timer> pauses_;     // Of the rows that have just been fetched.
  ledger::Position wanted_end_ = 0;              // The slots know of every hit before it.
  std::set<ledger::Position> saved_rows_;        // Its own that are in the store.
  size_t rows_from_elsewhere_ = 0;
  bool waits_for_disk_ = false;
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
