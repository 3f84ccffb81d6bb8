#include "wallet/sync/summary_source.h"

#include "base/check.h"
#include "crypto/random.h"
#include "wallet/sync/feed_duties.h"

namespace pledger::wallet {
namespace {

// A fetched row is used after a random pause of up to this. Otherwise whatever had waited for it,
// such as a draw for its grant, would follow the slot by a fixed time that a relay could measure.
constexpr Duration kLongestPauseAfterFetch = std::chrono::milliseconds(400);
// A false receipt may name a position that the ledger never reaches.
constexpr size_t kMostPlaced = 256;
// The wallet's own rows that wait behind mail, by position. If a restart had to fetch them, they
// would pass for another copy's, and so mail would change what the wallet reads.
constexpr std::string_view kOwnRowsTable = "sync.own_rows.1";

}  // namespace

SummarySource::SummarySource(const SourceParts& parts)
    : parts_(parts),
      unsettled_(parts.ports.store, parts.applier, parts.ports.client.validators().set()->epoch()),
      slots_(parts.ports.loop, parts.ports.client, std::bind_front(&SummarySource::on_row, this)) {}

void SummarySource::start() {
  PLEDGER_CHECK(!feed_);
  const FollowerPorts& ports = parts_.ports;
  const Result<SharedSeal> from = unsettled_.load();
  if (!from) return fail_with(from.error());
  if (const Result<> learnt = learn_from_seal(ports.client, **from); !learnt) {
    return fail_with(learnt.error());
  }
  const auto own_rows = ports.store.list_as<FoundRow>(kOwnRowsTable);
  if (!own_rows) return fail_with(own_rows.error());
  for (const FoundRow& row : *own_rows) {
    placed_[row.position] = row;
    saved_rows_.insert(row.position);
  }
  ports.client.seal_check().allow_sampling();
  fetch_hits_up_to(**from);
  HintSearch search(parts_.keyring.keys().back(), parts_.applier.self()->id, ports.check_acts);
  search.meet((*from)->registry());
  // The cursor is before the next waypoint, and where it is must not show.
  feed_.emplace(ports.loop, ports.workers, ports.client, *from, search,
                (*from)->header.number + Bookmark::kMostSealsBetweenWaypoints,
                SummaryFeed::Receiver{std::bind_front(&SummarySource::on_summary, this),
                                      [this] { unsettled_.drop_uncertified(); },
                                      std::bind_front(&SummarySource::fail_with, this)});
  ports.loop.post(lifetime_.guard([this] { use_placed(); }));
}

void SummarySource::stop() {
  is_stopped_ = true;
  if (feed_) feed_->halt();
}

void SummarySource::on_summary(HintSearch::Searched searched, bool is_certified) {
  parts_.ports.client.follow_validators();  // So an update is saved no later than its seal.
  if (is_stopped_) return;
  if (const Result<> added = unsettled_.add(std::move(searched), is_certified); !added) {
    return fail_with(added.error());
  }
  if (!is_certified) return;
  fetch_hits_up_to(feed_->certified());
  use_placed();
}

// The seal must be certified. One bank's relay and validator could otherwise show this wallet a
// copy of any row's hint at a position that nobody else knows, and see whether it is asked for.
void SummarySource::fetch_hits_up_to(const SealView& seal) {
  const notes::Registry& members = seal.registry();
  slots_.follow(seal.header.number, seal.tree.frontier(), members.size() - members.banks().size());
  const auto& hits = unsettled_.waiting();
  const auto first = hits.lower_bound(std::exchange(wanted_end_, seal.header.end));
  for (const auto& [position, hit] : std::ranges::subrange(first, hits.end()))
    slots_.want(position, hit.is_own);
}

void SummarySource::on_placed(const FoundRow& row) {
  (placed_[row.position] = row).key_number = parts_.keyring.own_number();
  if (placed_.size() > kMostPlaced) placed_.erase(std::prev(placed_.end()));
  if (row.position < wanted_end_) use_placed();
}

// One whose path does not hold is left to the slots.
void SummarySource::use_placed() {
  while (!placed_.empty() && placed_.begin()->first < wanted_end_) {
    FoundRow row = std::move(placed_.extract(placed_.begin()).mapped());
    const ledger::Position position = row.position;
    const ledger::Cover* cover = unsettled_.cover_of_hit(position);
    if (cover == nullptr || !cover->holds(row.scan.leaf, position, row.siblings)) continue;
    slots_.forget(position, position + 1);
    if (unsettled_.waiting().size() > 1 && saved_rows_.insert(position).second)
      parts_.ports.store.put(kOwnRowsTable, ordered_key(position), encode(row));
    unsettled_.fill(position, {std::move(row)});
  }
  settle();
}

void SummarySource::on_row(ledger::Position position, const protocol::Fetched& fetched) {
  std::vector<FoundRow> rows;
  for (const notes::MemberId sender : feed_->search().senders_of(fetched.row->scan)) {
    rows.push_back({position, sender, parts_.keyring.own_number(), fetched.row->scan,
                    fetched.row->detail, fetched.siblings});
    if (parts_.applier.is_from_elsewhere(feed_->certified(), rows.back())) ++rows_from_elsewhere_;
  }
  pauses_[position] =
      parts_.ports.loop.start_timer(Duration(crypto::random_below(kLongestPauseAfterFetch.count())),
                                    [this, position, rows = std::move(rows)]() mutable {
                                      const auto own_timer = pauses_.extract(position);
                                      unsettled_.fill(position, std::move(rows));
                                      settle();
                                    });
}

void SummarySource::settle() {
  if (is_stopped_) return;
  const Result<bool> needs_disk = unsettled_.settle();
  if (!needs_disk) return fail_with(needs_disk.error());
  while (!saved_rows_.empty() && *saved_rows_.begin() < parts_.applier.reached()) {
    parts_.ports.store.erase(kOwnRowsTable, ordered_key(*saved_rows_.begin()));
    saved_rows_.erase(saved_rows_.begin());
  }
  parts_.ports.on_tip();
  if (!*needs_disk || std::exchange(waits_for_disk_, true)) return;
  parts_.ports.store.when_durable(lifetime_.guard([this] {
    waits_for_disk_ = false;
    settle();
  }));
}

void SummarySource::fail_with(const Error& error) {
  if (std::exchange(is_stopped_, true)) return;
  parts_.failure = error;
  if (is_contradiction(error)) parts_.on_contradicted();
}

ledger::Position SummarySource::needed_from() const {
  if (!unsettled_.waiting().empty()) return unsettled_.waiting().begin()->first;
  return feed_ ? feed_->last().header.end : UINT64_MAX;
}

void SummarySource::add_to(Progress& progress) const {
  progress.is_light = true;
  if (feed_) progress.fetched = std::max(progress.fetched, feed_->last().header.end);
  progress.waiting_rows = unsettled_.waiting().size();
}

std::map<notes::MemberId, size_t> SummarySource::waiting_rows_by_sender() const {
  std::map<notes::MemberId, size_t> counts;
  for (const auto& [position, hit] : unsettled_.waiting()) ++counts[hit.sender];
  return counts;
}

}  // namespace pledger::wallet
