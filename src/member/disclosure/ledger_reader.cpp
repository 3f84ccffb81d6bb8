#include "disclosure/ledger_reader.h"

#include "consortium/act_check.h"
#include "wallet/history/kept_row.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/keyring.h"

namespace pledger::disclosure {
namespace {

constexpr unsigned kThreads = 4;
constexpr std::chrono::minutes kStallLimit{1};
constexpr std::chrono::milliseconds kBetweenLooks{10};

// Each sitting reads every detail file, as a new store does.
Result<> prepare_store(wallet::Store& store, const ledger::LedgerId& ledger, const Search& search) {
  wallet::Bookmark bookmark(store);
  PLEDGER_TRY(bookmark.load(ledger));
  if (bookmark.cursor().number > 0) {
    bookmark.set_details_for_others(wallet::DetailNeed::kOpen);
    bookmark.save();
    return {};
  }
  wallet::Keyring keyring(store, search.key);
  PLEDGER_TRY(keyring.load());
  if (!search.knows_keys || !keyring.lacks_keys(*search.knows_keys)) return {};
  return keyring.learn(*search.knows_keys);
}

// So that the next sitting fetches no seal again.
Result<> go_on_from(wallet::Store& store, const wallet::SealView& head) {
  wallet::Bookmark bookmark(store);
  PLEDGER_TRY(bookmark.load(head.ledger));
  if (bookmark.cursor() != head.header) return {};
  bookmark.advance(head);
  bookmark.set_waypoint(head);
  bookmark.save();
  return {};
}

}  // namespace

notes::ViewingKey nobodys_key() {
  return notes::viewing_key(notes::spending_key(notes::random_seed()));
}

LedgerReader::LedgerReader(const Source& source, std::stop_token stop,
                           std::optional<Duration> patience)
    : stop_(std::move(stop)),
      book_turn_(source.book_turn),
      out_of_time_at_(patience ? loop_.now() + *patience : Instant::max()),
      workers_("disclosure", kThreads),
      transport_(wallet::open_https_transport(loop_, source.endpoints)),
      client_(loop_, *transport_, source.validators) {}

LedgerReader::~LedgerReader() {
  loop_.stop();
  workers_.stop();
}

Result<Reached> LedgerReader::read(const Search& search,
                                   const std::shared_ptr<wallet::Storage>& storage) {
  Result<> going;
  search_ = &search;
  loop_.call([&] { going = begin(storage); });
  Reached reached;
  if (going) {
    going = wait_until([&] {
      const std::optional<Reached::Why> why = reason_to_end();
      if (!why) return false;
      reached = {*why, follower_->head()};
      follower_->stop();
      return true;
    });
  }
  Result<> saved = end();
  return going.and_then([&] { return saved; }).map([&] { return reached; });
}

Result<> LedgerReader::begin(const std::shared_ptr<wallet::Storage>& storage) {
  const ledger::LedgerId& ledger = client_.validators().ledger;
  has_caught_up_ = false;
  new_seals_ = 0;
  PLEDGER_TRY(prepare_store(store_.emplace(loop_, workers_, storage), ledger, *search_));
  auto follower =
      wallet::Follower::open({loop_, workers_, client_, *store_, consortium::check_acts,
                              search_->hides_member, /*needs_every_row=*/!search_->may_skip},
                             ledger, search_->key, {this});
  PLEDGER_TRY(follower);
  follower_ = std::move(*follower);
  follower_->catch_up([this] { has_caught_up_ = true; });
  if (follower_->head()) on_earlier_seal(*follower_->head());
  return {};
}

// It always reads something new, so that calls with little patience still come to an end.
std::optional<Reached::Why> LedgerReader::reason_to_end() const {
  const wallet::SharedSeal& head = follower_->head();
  if (!head) return std::nullopt;
  if (has_caught_up_ && head->header.number >= search_->seal && follower_->is_certified())
    return Reached::Why::newest;
  if (search_->is_enough && search_->is_enough(head->header, *store_)) return Reached::Why::enough;
  if (new_seals_ > 0 && !search_->may_skip && loop_.now() >= out_of_time_at_)
    return Reached::Why::out_of_time;
  return std::nullopt;
}

Result<> LedgerReader::end() {
  const auto is_saved = std::make_shared<bool>(false);
  loop_.call([&] {
    if (follower_) {
      follower_->stop();
      records_read_ = follower_->progress().reached;
      const wallet::SharedSeal head = follower_->head();
      follower_.reset();
      if (head) (void)go_on_from(*store_, *head);
    }
    store_->when_durable([is_saved] { *is_saved = true; });
  });
  std::optional<Error> failure;
  for (bool is_over = false; !is_over;) {
    loop_.call([&] {
      if (!*is_saved) failure = store_->failure();
      is_over = *is_saved || failure;
      if (is_over) store_.reset();
    });
    if (!is_over) std::this_thread::sleep_for(kBetweenLooks);
  }
  return failure ? fail(*failure) : Result<>();
}

Result<wallet::SharedSeal> LedgerReader::read_state() {
  return read({.may_skip = true}, std::make_shared<wallet::MemoryStorage>())
      .map([](const Reached& reached) { return reached.seal; });
}

Result<wallet::FetchedSeal> LedgerReader::fetch(ledger::SealNumber number) {
  const auto seal = std::make_shared<std::optional<wallet::FetchedSeal>>();
  loop_.call([&] {
    fetch_.emplace(loop_, workers_, client_, number,
                   [seal](wallet::FetchedSeal fetched) { *seal = std::move(fetched); });
  });
  return wait_until([&] { return seal->has_value(); }).map([&] { return std::move(**seal); });
}

Result<Headers> LedgerReader::headers(const wallet::SharedSeal& head,
                                      std::set<ledger::SealNumber> seals) {
  loop_.call([&] { blocks_.emplace(loop_, client_, *transport_, head, std::move(seals)); });
  std::optional<Result<Headers>> outcome;
  while (!stop_.stop_requested()) {
    loop_.call([&] { outcome = blocks_->outcome(); });
    if (outcome) return *outcome;
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return fail("busy", "the wallet is stopping");
}

void LedgerReader::on_seal(const wallet::SealView& seal,
                           std::span<const wallet::Finding> findings) {
  await_turn();
  ++new_seals_;
  on_earlier_seal(seal);
  const std::vector<ledger::Position>& positions = search_->positions;
  for (auto next = std::ranges::lower_bound(positions, seal.tree.first());
       next != positions.end() && *next < seal.header.end; ++next) {
    wallet::KeptRow{.position = *next,
                    .seal = seal.header.number,
                    .unix_time_ms = seal.header.unix_time_ms,
                    .scan = seal.rows.at(*next - seal.tree.first())}
        .save(*store_);
    keep_header(seal.header);
  }
  for (const wallet::Finding& finding : findings)
    wallet::KeptRow::of(seal.header, finding).save(*store_);
}

void LedgerReader::on_earlier_seal(const wallet::SealView& seal) {
  if (seal.header.number == search_->seal) keep_header(seal.header);
}

void LedgerReader::keep_header(const ledger::SealHeader& header) {
  store_->put(Search::kHeadersTable, wallet::ordered_key(header.number), encode(header));
}

// It holds the reader's thread up, and so its fetching and scanning too.
void LedgerReader::await_turn() {
  if (!book_turn_ || loop_.now() < turn_ends_ || stop_.stop_requested()) return;
  const auto [start, end] = book_turn_(loop_.now());
  while (loop_.now() < start && !stop_.stop_requested()) std::this_thread::sleep_for(kBetweenLooks);
  turn_ends_ = end;
}

Result<> LedgerReader::wait_until(const std::function<bool()>& is_done) {
  wallet::SharedSeal seen;
  Instant deadline = loop_.now() + kStallLimit;
  while (loop_.now() < deadline && !stop_.stop_requested()) {
    bool done = false;
    std::optional<Error> failure;
    loop_.call([&] {
      if (follower_) failure = follower_->failure() ? follower_->failure() : store_->failure();
      done = !failure && is_done();
      if (follower_ && std::exchange(seen, follower_->head()) != follower_->head())
        deadline = loop_.now() + kStallLimit;
    });
    if (failure) return fail(*failure);
    if (done) return {};
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return fail("ledger_unreachable", "the ledger could not be read to its end; try again");
}

}  // namespace pledger::disclosure
