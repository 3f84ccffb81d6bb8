#include "service/api/health.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenLooks = 2s;
constexpr Duration kBetweenProbes = 1s;
constexpr Duration kBetweenIdleProbes = 30s;
constexpr Duration kPatience = 3s;  // Longer than an election, which costs clerks only time.
// A proof is good for less than this, so a transaction that waits so long has been wasted.
constexpr Duration kLongestCommit = 20s;
constexpr Duration kLongestLag = 10s;  // Behind a confirmed position.
constexpr Duration kBetweenReminders = 1min;

}  // namespace

Health::Health(Loop& loop, wallet::Wallet& wallet, const Restore& restore, bool is_hosted)
    : loop_(loop),
      wallet_(wallet),
      restore_(restore),
      is_hosted_(is_hosted),
      // A hosted wallet is ready on its host's word, which may be old.
      probed_at_(loop.now() - (is_hosted ? kBetweenProbes : Duration{})) {
  if (!is_hosted) wallet_.when_ready([] { spdlog::info("caught up with the ledger"); });
  loop_.after(kBetweenLooks, lifetime_.guard([this] { watch(); }));
}

std::optional<Error> Health::problem() const {
  if (auto fault = wallet_.fault()) return fault;
  const wallet::Progress progress = wallet_.follower().progress();
  const bool has_heard = wallet_.ready() || progress.confirmed > 0;
  if (!wallet_.ready() || !is_ledger_reachable()) {
    if (auto obstacle = wallet_.client().validators().obstacle()) return obstacle;
  }
  if (!has_heard || !is_ledger_reachable()) {
    if (auto obstacle = wallet_.client().obstacle()) return obstacle;
    // Validators with no room refuse only the probe, so the client may see no outage.
    if (has_heard && wallet_.client().counts().busy > busy_before_probe_) return wallet::all_busy();
    if (has_heard) return Error{"no_quorum", "no quorum of validators answers"};
    return Error{"catching_up", "waiting for a quorum of validators"};
  }
  if (!wallet_.ready())
    return Error{"catching_up", "catching up: " + forecast_.describe(records())};
  if (progress.reached < overdue()) {
    if (progress.waiting_rows > 0 && progress.fetched >= overdue()) {
      return Error{
          "catching_up",
          "rows for this party wait to be fetched: many came at once, or no validator serves them"};
    }
    return Error{"catching_up", "validators answer, but the relays' feed of seals is far behind"};
  }
  if (wallet_.client().longest_wait() > kLongestCommit &&
      loop_.now() > out_of_reach_at_ + kLongestCommit) {
    return Error{"no_commits", "validators answer, but do not commit this wallet's transactions"};
  }
  if (wallet_.follower().self() != nullptr) return std::nullopt;
  return Error{"not_a_member",
               "no member of this ledger has this wallet's seed: it is the wrong seed, or the "
               "consortium has not admitted the party yet"};
}

std::optional<std::string> Health::lag() const {
  const wallet::Follower& follower = wallet_.follower();
  const wallet::Progress progress = follower.progress();
  if (!wallet_.ready() && progress.confirmed > 0) {
    return "the wallet is catching up: " + forecast_.describe(records());
  }
  const Duration wait = time_to_fetch(progress.waiting_rows);
  if (wait <= kLongestLag) return std::nullopt;
  const auto senders = follower.waiting_rows_by_sender();
  const auto [sender, rows] =
      *std::ranges::max_element(senders, {}, [](const auto& each) { return each.second; });
  const notes::Member* member = follower.tip()->registry().find(sender);
  return fmt::format(
      "the wallet needs about {} to fetch {} rows, of which {} are from {}. Balances and refusals "
      "wait for them. If this lasts, set feed = \"full\" in wallet.toml, and restart the wallet",
      in_round_words(wait), progress.waiting_rows, rows,
      member != nullptr ? member->name : "a new bank");
}

bool Health::is_ledger_reachable() const {
  if (!wallet_.ready() && wallet_.follower().progress().confirmed == 0)
    return wallet_.client().longest_wait() < kPatience / 2;
  return !is_probing_ || loop_.now() - probed_at_ < kPatience;
}

void Health::when_probed(Task task) {
  probe_if_older_than(kBetweenProbes);
  if (!is_probing_ || !is_ledger_reachable()) return task();
  waiters_.push_back(std::move(task));
}

wallet::Progress Health::records() const {
  return counted(wallet_.follower().progress(), *wallet_.client().validators().set());
}

void Health::watch() {
  const bool is_waiting = wallet_.client().longest_wait() > kBetweenLooks;
  if (!is_ledger_reachable()) out_of_reach_at_ = loop_.now();
  if (!wallet_.ready()) forecast_.note(loop_.now(), records());
  if (is_waiting || !is_hosted_)
    probe_if_older_than(is_waiting ? kBetweenProbes : kBetweenIdleProbes);
  if (!is_hosted_) log_changes();
  loop_.after(kBetweenLooks, lifetime_.guard([this] { watch(); }));
}

// It does not wait until the wallet is ready, or the first probe would show how long that took.
void Health::probe_if_older_than(Duration age) {
  const bool has_heard = wallet_.ready() || wallet_.follower().progress().confirmed > 0;
  if (!has_heard || is_probing_ || loop_.now() - probed_at_ < age) return;
  is_probing_ = true;
  probed_at_ = loop_.now();
  busy_before_probe_ = wallet_.client().counts().busy;
  const auto on_confirmed = [this](const protocol::Reply& reply) {
    note_confirmed(reply.receipt.position);
    is_probing_ = false;
    probed_at_ = loop_.now();
    release_waiters();
  };
  wallet_.client().confirm(lifetime_.guard(on_confirmed), protocol::kConfirmWithRoom);
  loop_.after(kPatience, lifetime_.guard([this] {
    if (!is_ledger_reachable()) release_waiters();
  }));
}

void Health::note_confirmed(ledger::Position position) {
  // One validator's word may be false, so a later and lower one replaces it.
  for (auto& [time, earlier] : confirmed_) earlier = std::min(earlier, position);
  confirmed_[loop_.now()] = position;
  const auto recent = confirmed_.lower_bound(loop_.now() - kLongestLag);
  if (recent != confirmed_.begin()) confirmed_.erase(confirmed_.begin(), std::prev(recent));
}

ledger::Position Health::overdue() const {
  const auto recent = confirmed_.lower_bound(loop_.now() - kLongestLag);
  return recent == confirmed_.begin() ? 0 : std::prev(recent)->second;
}

void Health::release_waiters() {
  for (Task& waiter : std::exchange(waiters_, {})) waiter();
}

void Health::log_changes() {
  std::optional<Error> trouble = problem();
  if (!trouble && restore_.is_unconfirmed()) trouble = restore_.check_confirmed().error();
  if (const Result<> whole = wallet_.losses().check_confirmed(); !trouble && !whole)
    trouble = whole.error();
  const std::string message = trouble ? trouble->message : "";
  if (message == logged_ && (!trouble || loop_.now() - logged_at_ < kBetweenReminders)) return;
  if (!trouble) {
    spdlog::info("the wallet is ready");
  } else {
    spdlog::log(trouble->code == "catching_up" ? spdlog::level::info : spdlog::level::warn, "{}",
                message);
  }
  logged_ = message;
  logged_at_ = loop_.now();
}

}  // namespace pledger::service
