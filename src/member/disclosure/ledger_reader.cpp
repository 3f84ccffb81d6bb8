#include "disclosure/ledger_reader.h"

#include "base/attempt.h"
#include "consortium/act_check.h"
#include "wallet/store/memory_storage.h"

namespace pledger::disclosure {
namespace {

constexpr unsigned kThreads = 4;
constexpr std::chrono::minutes kStallLimit{1};
constexpr std::chrono::milliseconds kBetweenLooks{10};

}  // namespace

LedgerReader::LedgerReader(const Source& source, std::stop_token stop)
    : stop_(std::move(stop)),
      book_turn_(source.book_turn),
      workers_("disclosure", kThreads),
      transport_(wallet::open_https_transport(loop_, source.endpoints)),
      client_(loop_, *transport_, source.validators),
      store_(loop_, workers_, std::make_shared<wallet::MemoryStorage>()) {}

LedgerReader::~LedgerReader() {
  loop_.stop();
  workers_.stop();
}

Result<wallet::SharedSeal> LedgerReader::read(const notes::ViewingKey& key, OnSeal on_seal,
                                              bool hides_member, ledger::SealNumber at_least) {
  Result<> going;
  loop_.call([&] {
    on_seal_ = std::move(on_seal);
    going = wallet::Follower::open({loop_, workers_, client_, store_, consortium::check_acts,
                                    hides_member, /*needs_every_row=*/true},
                                   client_.validators().ledger, key, {this})
                .map([&](std::unique_ptr<wallet::Follower>&& follower) {
                  follower_ = std::move(follower);
                  follower_->catch_up([this, at_least] {
                    end_ = at_least;
                    end_if_read();
                  });
                });
  });
  PLEDGER_TRY(going);
  going = wait_until([&] { return !on_seal_; });
  loop_.call([&] { on_seal_ = nullptr; });
  PLEDGER_TRY(taken_);
  return going.map([&] { return last_; });
}

Result<wallet::FetchedSeal> LedgerReader::fetch(ledger::SealNumber number) {
  const auto seal = std::make_shared<std::optional<wallet::FetchedSeal>>();
  loop_.call([&] {
    fetch_.emplace(loop_, workers_, client_, number,
                   [seal](wallet::FetchedSeal fetched) { *seal = std::move(fetched); });
  });
  return wait_until([&] { return seal->has_value(); }).map([&] { return std::move(**seal); });
}

void LedgerReader::on_seal(const wallet::SealView&, std::span<const wallet::Finding> findings) {
  if (!on_seal_) return;
  await_turn();
  last_ = follower_->head();
  taken_ = attempt([&] { on_seal_(last_, findings); });
  if (!taken_) on_seal_ = nullptr;
  end_if_read();
}

// It holds the reader's thread up, and so its fetching and scanning too.
void LedgerReader::await_turn() {
  if (!book_turn_ || loop_.now() < turn_ends_ || stop_.stop_requested()) return;
  const auto [start, end] = book_turn_(loop_.now());
  while (loop_.now() < start && !stop_.stop_requested()) std::this_thread::sleep_for(kBetweenLooks);
  turn_ends_ = end;
}

void LedgerReader::end_if_read() {
  if (end_ && last_ && last_->header.number >= *end_ && follower_->is_certified()) {
    on_seal_ = nullptr;
  }
}

Result<> LedgerReader::wait_until(const std::function<bool()>& is_done) {
  wallet::SharedSeal seen;
  Instant deadline = loop_.now() + kStallLimit;
  while (loop_.now() < deadline && !stop_.stop_requested()) {
    bool done = false;
    std::optional<Error> failure;
    loop_.call([&] {
      done = is_done();
      if (follower_) failure = follower_->failure();
      if (std::exchange(seen, last_) != last_) deadline = loop_.now() + kStallLimit;
    });
    if (failure) return fail(*failure);
    if (done) return {};
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return fail("ledger_unreachable", "the ledger could not be read to its end; try again");
}

}  // namespace pledger::disclosure
