// One party's wallet: it takes its clerks' requests and gets each a final answer, exactly once.
#pragma once

#include <functional>

#include "wallet/history.h"
#include "wallet/proving.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// All of these must outlive the wallet.
struct Ports {
  Loop& loop;
  Workers& disk;  // For the store's writes and syncs.
  // For scanning seals and building statements. Not the provers' threads: these must not wait.
  Workers& scanning;
  Proving& proving;
  Transport& transport;
  std::shared_ptr<Storage> storage;  // An empty one restores from the seed.
  Feed* shared_feed = nullptr;       // See FollowerPorts.
  std::vector<Listener*> other_contracts = {};
};

struct Options {
  // Whether requests may share a transaction. Off only to measure the ledger's rate.
  bool share_transactions = true;
  size_t max_pending = 250'000;
};

struct Standing {
  // As of the newest seal, so the member really had them at one place in the ledger's order.
  pool::Balances balances;
  // What the covered requests that are not in `balances` yet will add to them.
  pool::Balances change_in_flight;
  Amount in_flight;  // The sum of their amounts.
  Amount available;  // The largest draw that would be covered now.
  size_t pending = 0;
};

// None of these is private, apart from showing how busy the party is.
struct Counters {
  uint64_t proofs = 0;        // Started.
  uint64_t proofs_again = 0;  // Those whose transaction did not commit.
  uint64_t housekeeping_proofs = 0;
  uint64_t most_proofs_at_once = 0;
  uint64_t transactions = 0;  // Committed.
  uint64_t committed = 0;     // Requests, as are the next three.
  uint64_t refused = 0;
  uint64_t repeats = 0;
  uint64_t conflicts = 0;
  uint64_t faults = 0;  // Proofs that failed, or that a validator called invalid.
};

// Each is optional, and runs on the loop. None may destroy the wallet.
struct Observers {
  // A request got its outcome, whoever entered it.
  std::function<void(const RequestState&)> on_outcome;
  // A line was added to the history. That is up to a seal after the outcome.
  std::function<void(const HistoryEntry&)> on_history;
  // A transaction committed, this long after it was first sent.
  std::function<void(Duration)> on_commit;
};

// Used from one loop. Callbacks run later than the call, and never after destruction, which acts
// as a crash does. The next wallet on the same storage carries on with all that was acknowledged.
class Wallet {
 public:
  // Either may be empty. Both run for a repeat and a conflict too.
  struct Replies {
    // The request is durable, and will get an outcome with no further call.
    Callback<const Answer&> saved;
    // The request that holds the `ref` has its outcome. This waits for as long as the ledger does.
    Callback<const Answer&> final;
  };
  // Gets the order's index in the file.
  using FileReply = std::function<void(size_t, const Answer&)>;

  static Result<std::unique_ptr<Wallet>> open(const notes::Seed& seed,
                                              std::shared_ptr<const Client::Validators> ledger,
                                              Ports ports, Options options = {},
                                              Observers observers = {});
  virtual ~Wallet() = default;

  // Whether it has caught up with a position that a quorum confirmed since it opened. Until then
  // it could show less than it once confirmed, so what returns a Result fails with `catching_up`.
  virtual bool ready() const = 0;
  virtual void when_ready(Task task) = 0;
  // Runs `task` once the wallet shows all that had committed before this call.
  virtual void catch_up(Task task) = 0;

  // An error means that nothing was entered: `catching_up`, `not_a_member`, `too_many_pending`,
  // one of pool::check_request, or the store's. A timeout or a lost quorum is never one.
  virtual Result<> enter(Order order, Replies replies) = 0;
  // Enters all the orders or, if one has an error, none. They are covered or refused in order, and
  // give way to single requests. `saved` runs once, for all. Either callback may be empty.
  virtual Result<> enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                              FileReply final) = 0;

  virtual Result<std::optional<RequestState>> find(Operation operation,
                                                   std::string_view ref) const = 0;
  // The oldest first.
  virtual std::vector<RequestState> pending(size_t limit) const = 0;
  // An outcome comes on its receipt, up to a seal before it is in the balances. This waits until
  // every outcome given before the call is, or fails with `catching_up` after two seconds.
  virtual void when_current(Callback<Result<>> done) = 0;
  // Show a clerk its balances only from `when_current`.
  virtual Result<Standing> standing() const = 0;
  // It waits as `when_current` does.
  virtual void history(HistoryQuery query, Callback<Result<std::vector<HistoryEntry>>> done) = 0;

  // The terms and the members, as of the newest seal. Null before the first.
  virtual pool::State::Ptr pool_state() const = 0;
  virtual const Counters& counters() const = 0;
  // What keeps requests from their answers and needs an operator, if anything.
  virtual std::optional<Error> fault() const = 0;

  // For progress and the member's own record, other records such as acts, and other tables.
  virtual Follower& follower() = 0;
  virtual Client& client() = 0;
  virtual Store& store() = 0;
};

}  // namespace pledger::wallet
