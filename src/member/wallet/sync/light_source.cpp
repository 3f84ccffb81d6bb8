#include "wallet/sync/light_source.h"

#include <spdlog/spdlog.h>

#include "wallet/sync/scan_source.h"
#include "wallet/sync/summary_source.h"

namespace pledger::wallet {
namespace {

// Sources change only on this clock, so the moment shows nothing.
constexpr Duration kReviewGap = std::chrono::seconds(1);
constexpr size_t kMostRowsFromElsewhere = 16;
// How many reviews in a row must find it stuck before what validators serve. A row is given longer,
// since a few validators that lack it must not make mail change the source. Twenty are drawn
// meanwhile.
constexpr int kReviewsStuckAtSummary = 5;
constexpr int kReviewsStuckAtRow = 15;

class LightSource final : public SealSource {
 public:
  explicit LightSource(const SourceParts& parts) : parts_(parts) { review_later(); }

  void start() override {
    is_stopped_ = false;
    const SharedSeal& waypoint = applier_.waypoint();
    const bool is_near_cursor =
        waypoint && applier_.bookmark().cursor().number <=
                        waypoint->header.number + Bookmark::kMostSealsBetweenWaypoints;
    if (!is_near_cursor || !may_leap_from(*waypoint)) return read_scan_files();
    read_summaries();
    summaries_->hurry();
  }
  void stop() override {
    is_stopped_ = true;
    present().stop();
  }
  void on_first_confirmed() override { present().on_first_confirmed(); }
  void on_caught_up() override {
    has_caught_up_ = true;
    present().on_caught_up();
  }
  void need_mail_before(ledger::Position end) override { present().need_mail_before(end); }
  void on_placed(const FoundRow& row) override { present().on_placed(row); }
  bool may_name_tip() const override { return present().may_name_tip(); }
  void add_to(Progress& progress) const override { present().add_to(progress); }
  std::map<notes::MemberId, size_t> waiting_rows_by_sender() const override {
    return present().waiting_rows_by_sender();
  }
  std::optional<CutsByBank> unread_cuts() const override { return present().unread_cuts(); }

 private:
  SealSource& present() const { return summaries_ ? *summaries_ : *scans_; }

  bool may_leap_from(const SealView& seal) const {
    const notes::Member* member = applier_.member_in(seal);
    return applier_.bookmark().is_certified() && seal.header.format >= ledger::Format::v3 &&
           seal.header.end >= scans_until_ &&
           (seal.header.end > scans_until_ || seal.header.number >= empty_until_) &&
           member != nullptr && member->role == notes::Role::exporter &&
           member->key_number() >= parts_.keyring.own_number();
  }

  void read_summaries() {
    scans_.reset();
    summaries_ = std::make_unique<SummarySource>(parts_);
    summaries_->start();
  }

  void read_scan_files() {
    summaries_.reset();
    scans_ = scan_source(parts_);
    scans_->start();
    if (parts_.first_confirmed) scans_->on_first_confirmed();
  }

  void review_later() {
    parts_.ports.loop.after(kReviewGap, lifetime_.guard([this] {
      review_later();
      if (is_stopped_ || parts_.failure || !parts_.first_confirmed) return;
      summaries_ ? review_summaries() : review_scans();
    }));
  }

  // Where applying has fallen behind fetching, its place shows something of the member's rows.
  void review_scans() {
    const SharedSeal head = applier_.head();
    Progress progress;
    scans_->add_to(progress);
    if (!applier_.has_applied_head() || applier_.taken() != head ||
        progress.fetched != head->header.end || !may_leap_from(*head)) {
      return;
    }
    spdlog::info("the wallet reads the light feed after seal {}", head->header.number);
    applier_.save_waypoint(head);
    read_summaries();
  }

  void review_summaries() {
    const ledger::Position start = parts_.first_confirmed->receipt.position;
    if (summaries_->rows_from_elsewhere() > kMostRowsFromElsewhere) {
      return has_caught_up_
                 ? scan_until(UINT64_MAX, "another copy of it is at work, until its next start")
                 : scan_until(start, "its store lacks many of its member's transactions");
    }
    const ledger::Position needed = summaries_->needed_from();
    const ledger::Position served = summaries_->served_from();
    Progress progress;
    summaries_->add_to(progress);
    // What they serve may begin after some empty seals, and so just where this wallet stands.
    const ledger::SealNumber seal = summaries_->last_seal();
    const bool lacks_summary = std::exchange(seal_at_last_review_, seal) == seal &&
                               seal < parts_.ports.client.newest_seal() &&
                               progress.fetched <= served;
    const bool lacks_row =
        std::exchange(needed_at_last_review_, needed) == needed && needed < served;
    reviews_stuck_ = lacks_summary || lacks_row ? reviews_stuck_ + 1 : 0;
    if (reviews_stuck_ < (lacks_summary ? kReviewsStuckAtSummary : kReviewsStuckAtRow)) return;
    empty_until_ = lacks_summary ? parts_.ports.client.newest_seal() : 0;
    // What they serve moves on meanwhile.
    scan_until(served + (std::max(start, served) - served) / 8,
               "it is further behind than the light feed reaches");
  }

  void scan_until(ledger::Position end, std::string_view reason) {
    spdlog::warn("the wallet reads the full feed, since {}", reason);
    scans_until_ = end;
    reviews_stuck_ = 0;
    read_scan_files();
  }

  const SourceParts parts_;
  Applier& applier_ = parts_.applier;
  // One of these is set.
  std::unique_ptr<SummarySource> summaries_;
  std::unique_ptr<SealSource> scans_;
  ledger::Position scans_until_ = 0;
  // Empty seals all end at one position, and the first of them may not be served. So just at that
  // position it goes on reading scan files, up to this seal.
  ledger::SealNumber empty_until_ = 0;
  ledger::Position needed_at_last_review_ = 0;
  ledger::SealNumber seal_at_last_review_ = 0;
  int reviews_stuck_ = 0;
  bool has_caught_up_ = false;
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<SealSource> light_source(const SourceParts& parts) {
  return std::make_unique<LightSource>(parts);
}

}  // namespace pledger::wallet
