#include "host/core/lane.h"

#include "host/core/hosted_follower.h"
#include "wallet/store/patient_open.h"

namespace pledger::host {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenSweeps = 500ms;
// A wallet that is not ready by then says so itself. With no trouble in sight it gets several times
// as long, since a busy host is no reason to turn a clerk away.
constexpr Duration kPatienceForReady = 1s;
constexpr int kMostSpellsOfPatience = 8;
constexpr Duration kPauseAfterFailure = 10s;
constexpr Duration kPauseAfterMistake = 1s;
// The limit on a member's calls keeps cheaper ones from filling a lane.
constexpr Duration kCostlyVisit = 2ms;
constexpr Duration kMostBetweenTriesUnasked = 5min;
// Clerks then find the disk's workers free, however many wallets have mail.
constexpr size_t kMostOpeningUnasked = 4;
// Sixteen lanes then take a minute over 10,000 wallets.
constexpr Duration kBetweenLeftOver = 100ms;
// Closing takes several syncs, and wallets that opened together would all close together.
constexpr size_t kMostClosedAtLeisure = 16;

}  // namespace

void Lane::add(Seat seat, Member member) {
  PLEDGER_CHECK(
      rooms_.try_emplace(seat, std::move(member), parts_, [this, seat] { on_breach(seat); })
          .second);
}

// The first post names all who have had mail since they last closed. Those that were open read it.
void Lane::take(Post post) {
  const bool is_first = !std::exchange(has_had_post_, true);
  for (const Seat seat : window_.take(std::move(post))) {
    if (!is_first || !rooms_.at(seat).is_left_over) wake(seat);
  }
  open_wanted();
}

bool Lane::refuses(const Room& room) const {
  return room.refusal && parts_.loop.now() < room.refuses_until;
}

void Lane::visit(Seat seat, Visit visit) {
  Room& room = rooms_.at(seat);
  if (refuses(room)) return visit(fail(*room.refusal));
  room.stays_until = parts_.loop.now() + parts_.linger;
  if (room.receives) {
    room.visits.push_back(std::move(visit));
    return room.loop.contain([&] { serve_visits(room); });
  }
  if (!window_.head()) {
    return visit(fail(window_.failure().value_or(
        Error{"catching_up", "the host is catching up with the ledger; try again in a moment"})));
  }
  if (room.stage == Stage::closed && occupied_.size() >= parts_.most_open)
    return visit(fail("busy", "the host has too many wallets open; try again in a moment"));
  room.visits.push_back(std::move(visit));
  if (room.stage == Stage::closed) open(seat);
}

void Lane::wake(Seat seat) {
  Room& room = rooms_.at(seat);
  if (room.stage == Stage::open) return;
  room.is_wanted = true;
  if (room.stage != Stage::closed || refuses(room) || std::exchange(room.is_queued, true)) return;
  wanted_.push_back(seat);
  ++parts_.tally.awaiting_room;
  open_wanted();
}

void Lane::wake_at_leisure(Seat seat) {
  rooms_.at(seat).is_left_over = true;
  left_over_.push_back(seat);
  if (left_over_.size() == 1)
    parts_.loop.after(kBetweenLeftOver, lifetime_.guard([this] { wake_one_left_over(); }));
}

void Lane::hurry(Seat seat) {
  if (rooms_.at(seat).is_left_over) wake(seat);
}

void Lane::wake_one_left_over() {
  while (window_.head() && wanted_.empty() && !left_over_.empty()) {
    const Seat seat = left_over_.front();
    left_over_.pop_front();
    if (!rooms_.at(seat).is_left_over) continue;
    wake(seat);
    break;
  }
  if (!left_over_.empty())
    parts_.loop.after(kBetweenLeftOver, lifetime_.guard([this] { wake_one_left_over(); }));
}

void Lane::shut(Seat seat, Error why, Task done) {
  Room& room = rooms_.at(seat);
  turn_away(room, why);
  set_failing(room, false);
  room.refusal = std::move(why);
  room.refuses_until = Instant::max();
  if (room.stage == Stage::closed) return done();
  room.awaiting_close.push_back(std::move(done));
  if (room.stage == Stage::open) close(seat, false);
}

void Lane::let_in(Seat seat) {
  Room& room = rooms_.at(seat);
  room.refusal.reset();
  room.was_at_rest = false;
  wake(seat);
}

std::vector<std::shared_ptr<wallet::Storage>> Lane::stores() const {
  std::vector<std::shared_ptr<wallet::Storage>> stores;
  for (const Seat seat : occupied_) {
    if (const auto& storage = rooms_.at(seat).storage) stores.push_back(storage);
  }
  return stores;
}

// The last tenth of the room is for clerks.
void Lane::open_wanted() {
  while (window_.head() && !wanted_.empty() && opening_ < kMostOpeningUnasked &&
         occupied_.size() * 10 < parts_.most_open * 9) {
    const Seat seat = wanted_.front();
    wanted_.pop_front();
    --parts_.tally.awaiting_room;
    Room& room = rooms_.at(seat);
    room.is_queued = false;
    if (room.is_wanted && room.stage == Stage::closed && !refuses(room)) open(seat);
  }
}

void Lane::open(Seat seat) {
  Room& room = rooms_.at(seat);
  PLEDGER_CHECK(std::exchange(room.stage, Stage::opening) == Stage::closed);
  occupied_.insert(seat);
  room.stays_until = parts_.loop.now() + parts_.linger;
  room.lacks_before_opening = wallet::long_lacks_of_descriptors;
  ++opening_;
  ++parts_.tally.open;
  ++parts_.tally.openings;
  offload(parts_.opening, parts_.loop, room.member.open_storage,
          lifetime_.guard(std::bind_front(&Lane::on_storage, this, seat)));
  if (!std::exchange(will_sweep_, true))
    parts_.loop.after(kBetweenSweeps, lifetime_.guard([this] { sweep(); }));
}

void Lane::on_storage(Seat seat, Result<std::shared_ptr<wallet::Storage>> storage) {
  Room& room = rooms_.at(seat);
  --opening_;
  open_wanted();
  if (!storage) return on_failure(seat, storage.error(), kPauseAfterFailure);
  room.storage = std::move(*storage);
  if (refuses(room) || !window_.head()) return close(seat, false);
  room.stage = Stage::open;
  room.loop.mend();
  Result<> opened;
  room.loop.contain([&] { opened = open_guest(seat); });
  if (!opened) on_failure(seat, opened.error(), kPauseAfterFailure);
}

Result<> Lane::open_guest(Seat seat) {
  Room& room = rooms_.at(seat);
  room.proving = parts_.cores.share_on(room.loop);
  const auto reopen_soon = [this, seat] {
    parts_.loop.post(lifetime_.guard([this, seat] { reopen(seat); }));
  };
  auto guest =
      room.member.open({.loop = room.loop,
                        .disk = room.disk,
                        .scanning = room.building,
                        .proving = *room.proving,
                        .transport = parts_.transport,
                        .storage = room.storage,
                        .check_acts = parts_.check_acts,
                        .reopen = reopen_soon,
                        .open_follower = std::bind_front(
                            open_hosted_follower, Lodging{window_, seat, room.was_at_rest})});
  PLEDGER_TRY(guest);
  room.guest = std::move(*guest);
  room.is_wanted = room.is_left_over = false;
  room.until_next_try = {};
  room.guest->wallet().when_ready([this, &room] { receive(room); });
  await_ready(room, kMostSpellsOfPatience);
  return {};
}

void Lane::await_ready(Room& room, int spells) {
  room.patience = room.loop.start_timer(kPatienceForReady, [this, &room, spells] {
    const bool has_trouble = window_.is_in_outage() || room.guest->wallet().fault();
    spells == 1 || has_trouble ? receive(room) : await_ready(room, spells - 1);
  });
}

void Lane::reopen(Seat seat) {
  if (rooms_.at(seat).stage != Stage::open) return;
  close(seat, false);
  wake(seat);
}

void Lane::receive(Room& room) {
  room.receives = true;
  room.patience.reset();
  serve_visits(room);
}

// After a costly visit the member rests for as long as that took. So its neighbours' tasks wait
// behind one of its visits, however many it has.
void Lane::serve_visits(Room& room) {
  while (!room.visits.empty() && !room.awaits_turn) {
    const Instant began = parts_.loop.now();
    if (began < room.next_turn_at) {
      room.awaits_turn = room.loop.start_timer(room.next_turn_at - began, [this, &room] {
        room.awaits_turn.reset();
        serve_visits(room);
      });
      return;
    }
    Visit visit = std::move(room.visits.front());
    room.visits.pop_front();
    visit(room.guest.get());
    note_work(room);
    const Duration took = parts_.loop.now() - began;
    if (took > kCostlyVisit) room.next_turn_at = began + 2 * took;
  }
}

void Lane::on_breach(Seat seat) {
  Room& room = rooms_.at(seat);
  if (room.stage == Stage::open && room.loop.is_breached()) {
    on_failure(seat, {"catching_up", "the wallet is starting again; try again in a moment"},
               kPauseAfterMistake);
  }
  room.member.on_mistake();
}

void Lane::on_failure(Seat seat, Error error, Duration pause) {
  Room& room = rooms_.at(seat);
  turn_away(room, error);
  if (!refuses(room)) {
    set_failing(room, true);
    room.refusal = std::move(error);
    room.refuses_until = parts_.loop.now() + pause;
  }
  close(seat, false);
  room.until_next_try =
      std::clamp(2 * room.until_next_try, kPauseAfterFailure, kMostBetweenTriesUnasked);
  room.patience = parts_.loop.start_timer(room.until_next_try, [this, seat] { wake(seat); });
}

void Lane::turn_away(Room& room, const Error& error) {
  for (Visit& visit : std::exchange(room.visits, {})) visit(fail(error));
}

void Lane::set_failing(Room& room, bool is_failing) {
  if (std::exchange(room.is_failing, is_failing) == is_failing) return;
  is_failing ? ++parts_.tally.failing : --parts_.tally.failing;
}

// Until a wallet is ready, its pending requests may be ones whose mail it has yet to read again.
void Lane::note_work(Room& room) {
  const wallet::Wallet& wallet = room.guest->wallet();
  if (wallet.ready()) set_busy(room, !wallet.pending().empty());
}

void Lane::set_busy(Room& room, bool is_busy) {
  if (std::exchange(room.is_busy, is_busy) != is_busy) room.member.on_busy(is_busy);
}

// Over four fifths full, it also closes those whose clerks have been away longest.
void Lane::sweep() {
  std::vector<std::pair<Instant, Seat>> open;
  for (const Seat seat : occupied_) {
    Room& room = rooms_.at(seat);
    if (room.stage != Stage::open) continue;
    std::optional<Error> fault;
    room.loop.contain([&] {
      fault = room.guest->wallet().fault();
      note_work(room);
    });
    set_failing(room, fault && fault->code != "locked");
    if (fault && fault->code == "storage" &&
        room.lacks_before_opening != wallet::long_lacks_of_descriptors) {
      reopen(seat);
    } else {
      open.emplace_back(room.stays_until, seat);
    }
  }
  std::ranges::sort(open);
  size_t left = open.size();
  for (const auto& [stays_until, seat] : open) {
    const bool is_due =
        stays_until <= parts_.loop.now() && open.size() - left < kMostClosedAtLeisure;
    if (!is_due && left * 5 <= parts_.most_open * 4) break;
    Room& room = rooms_.at(seat);
    Rest rest = Rest::none;
    room.loop.contain([&] { rest = rest_of(room); });
    if (rest == Rest::none) continue;
    --left;
    if (rest == Rest::once_saved) continue;  // It closes at the next sweep.
    if (!room.is_failing) parts_.on_rest(seat, room.guest->wallet().follower().progress().seal);
    close(seat, !room.is_failing);
  }
  will_sweep_ = !occupied_.empty();
  if (will_sweep_) parts_.loop.after(kBetweenSweeps, lifetime_.guard([this] { sweep(); }));
}

Lane::Rest Lane::rest_of(Room& room) {
  if (!room.receives || !room.visits.empty() || room.guest->is_in_use()) return Rest::none;
  if (wallet::Store& store = room.guest->wallet().store(); !store.is_all_saved()) {
    if (store.failure()) return Rest::none;
    store.when_durable([] {});
    return Rest::once_saved;
  }
  return room.guest->wallet().is_at_rest() ? Rest::now : Rest::none;
}

void Lane::close(Seat seat, bool is_at_rest) {
  Room& room = rooms_.at(seat);
  room.stage = Stage::closing;
  room.was_at_rest = is_at_rest;
  if (is_at_rest) set_busy(room, false);
  room.receives = false;
  room.patience.reset();
  room.awaits_turn.reset();
  room.guest.reset();
  room.proving.reset();
  let_go_of_storage(seat);
}

// Closing a store syncs it. A worker may still be reading it for the wallet that has gone.
void Lane::let_go_of_storage(Seat seat) {
  Room& room = rooms_.at(seat);
  if (room.storage.use_count() > 1)
    return parts_.loop.after(10ms, lifetime_.guard([this, seat] { let_go_of_storage(seat); }));
  offload(
      parts_.disk, parts_.loop,
      [storage = std::move(room.storage),
       on_rest = room.was_at_rest ? room.member.on_rest : nullptr]() mutable {
        storage.reset();
        if (on_rest) on_rest();
        return true;
      },
      lifetime_.guard([this, seat](bool) { on_closed(seat); }));
}

void Lane::on_closed(Seat seat) {
  Room& room = rooms_.at(seat);
  room.stage = Stage::closed;
  occupied_.erase(seat);
  --parts_.tally.open;
  for (Task& done : std::exchange(room.awaiting_close, {})) done();
  for (Visit& waiting : std::exchange(room.visits, {})) visit(seat, std::move(waiting));
  if (room.is_wanted) wake(seat);
  open_wanted();
}

}  // namespace pledger::host
