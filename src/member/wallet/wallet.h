// One party's wallet: it takes its clerks' requests and gets each a final answer, exactly once.
#pragma once

#include <functional>

#include "base/check.h"
#include "wallet/contract.h"
#include "wallet/outbox/waits.h"
#include "wallet/recovery/losses.h"

namespace pledger::wallet {

// All of these must outlive the wallet.
struct Ports {
  Loop& loop;
  Workers& disk;  // For the store's writes and syncs.
  // For scanning seals and building statements. Not the provers' threads: these must not wait.
  Workers& scanning;
  Proving& proving;
  Transport& transport;
  std::shared_ptr<Storage> storage;           // An empty one restores from the seed.
  std::vector<Listener*> listeners = {};      // Others who want to see each seal.
  ledger::ActCheck check_acts = {};           // A Feed needs it.
  Replication* replication = nullptr;         // Only for the leader of a group.
  std::filesystem::path scratch_folder = {};  // See Scratch.
  // Must have the wallet destroyed later, and opened again on its storage. The store has changed in
  // a way that contracts take in only at a start.
  std::function<void()> reopen = [] {};
  // A host gives its own, which reads no feed.
  std::function<decltype(Follower::open)> open_follower = Follower::open;
  std::shared_ptr<Commons> commons = {};  // For wallets in one process that each read the feed.
  // One sentence, for the list of what a recovery has lost.
  std::function<std::string(const ledger::ActNotice&)> describe_act = {};
};

// How much of the ledger a wallet reads. See light_source.
enum class FeedMode : uint8_t { full, light };

struct Options {
  size_t max_pending =
      250'000;  // Single ones. As many may await approval, and twice as many be rows.
  // While it fails, no request is made, approved or declined. Repeats are still answered.
  std::function<Result<>()> check_may_act = [] { return Result<>{}; };
  // If not, another copy may have seen what a recovery lost.
  std::function<bool()> is_only_copy = [] { return true; };
  // Asked until it first holds, whenever a contract has something to send.
  std::function<bool()> may_send = [] { return true; };
  // Light takes a twentieth of the bytes. It is not the default, since a relay's operator and a
  // validator's who collude learn more of it. Choose it for a small exporter on a slow line. See
  // journal/light-wallets.md.
  FeedMode feed = FeedMode::full;
};

// None of these is private, apart from showing how busy the party is.
struct Counters {
  uint64_t proofs = 0;            // Started.
  uint64_t proofs_again = 0;      // Those whose transaction did not commit.
  uint64_t proofs_abandoned = 0;  // For one that carried more. They were never sent.
  uint64_t housekeeping_proofs = 0;
  uint64_t most_proofs_at_once = 0;
  uint64_t transactions = 0;  // Committed.
  uint64_t committed = 0;     // Requests, as are the next three.
  uint64_t refused = 0;       // Rejected and withdrawn ones too.
  uint64_t repeats = 0;
  uint64_t conflicts = 0;
  uint64_t faults = 0;  // Proofs that failed, or that a validator called invalid.
  Waits waits;
};

// Each is optional, and runs on the loop. None may destroy the wallet.
struct Observers {
  // A request got its outcome, whoever entered it.
  std::function<void(const RequestState&)> on_outcome;
  // A request no longer awaits approval, and has no outcome yet. It must not call the wallet.
  std::function<void(const RequestState&)> on_hold_ended;
  // A request has begun a later round than its first. It must not call the wallet.
  std::function<void(const RequestState&)> on_tried_again;
  // A line was added to the history. That is up to a seal after the outcome.
  std::function<void(const HistoryEntry&)> on_history;
  // A transaction took `making` from its start until it was first sent, and then `committing`.
  std::function<void(Duration making, Duration committing)> on_commit;
  // A request got its outcome from a transaction that this store, as it stands, did not make. It
  // runs while the seal is being read, and so in the ledger's order.
  std::function<void()> on_other_store;
  // This store made a transaction, and has forgotten its requests, so it was put back. It runs
  // while the seal is being read, so its writes are atomic with it. It needs Marks among the
  // contracts.
  std::function<void(ledger::Position)> on_forgotten;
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
    // With this, `final` waits no longer, and not at all for a conflict or a held request. It then
    // gets the request as it stands, which is durable.
    std::optional<Duration> patience;
  };
  // Gets the order's index in the file.
  using FileReply = std::function<void(size_t, const Answer&)>;

  static Result<std::unique_ptr<Wallet>> open(const notes::Seed& seed,
                                              std::shared_ptr<const Client::Validators> ledger,
                                              Contracts contracts, Ports ports,
                                              Options options = {}, Observers observers = {});
  virtual ~Wallet() = default;

  // Whether it has caught up with a position that a quorum confirmed since it opened. Until then
  // its store may be an old image, and another copy may have answered any request. So it sends
  // nothing, and what returns a Result fails with `catching_up`.
  virtual bool ready() const = 0;
  // Whether closing it would lose and delay nothing, until a clerk or a row for it comes.
  virtual bool is_at_rest() const = 0;
  virtual void when_ready(Task task) = 0;
  // Runs `task` once the wallet shows all that had committed before this call.
  virtual void catch_up(Task task) = 0;

  // An error means that nothing was entered: `catching_up`, `not_a_member`, `too_many_pending`,
  // one of the contract's check, or the store's. A timeout or a lost quorum is never one.
  virtual Result<> enter(Order order, Replies replies) = 0;
  // Fails with `too_many_pending` if entering these one by one would. It finds no other error.
  virtual Result<> check_room_for(std::vector<Order> orders) const = 0;
  // Enters all the orders or, if one has an error, none. They get the outcomes of running them in
  // order, and give way to single requests. `saved` runs once, for all. Either callback may be
  // empty. A file that comes in several calls gives the same `file` in each.
  virtual Result<> enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                              FileReply final, FileId file = kNoFile) = 0;

  // These decide on held requests: all of them or, with `not_awaiting_approval`, none. The caller
  // restates each, so that the decision holds for that content and no other.
  virtual Result<> approve(std::span<const Request> requests, const std::string& approver) = 0;
  // `outcome` is `rejected` or `withdrawn`. Like any other it is final only once the ledger has
  // committed it, since an approval from before a restore may still be on its way.
  virtual Result<> decline(std::span<const Request> requests, Outcome outcome,
                           const std::string& clerk) = 0;

  virtual Result<std::optional<RequestState>> find(Operation operation,
                                                   std::string_view ref) const = 0;
  // Where two operations share their references, `find` gives the newest round of either. This
  // gives that of `operation` itself.
  virtual Result<std::optional<RequestState>> find_last_of(Operation operation,
                                                           std::string_view ref) const = 0;
  // Once the first half of a pair has committed, `find` passes over later tries that have not. This
  // gives the newest try. `ref` is as the wallet spells it.
  virtual Result<std::optional<RequestState>> find_last_try(Operation operation,
                                                            const std::string& ref) const = 0;
  // Of an operation whose commits last: the newest round that committed with this content, even if
  // `find` gives a later one. The reference is normalised.
  virtual Result<std::optional<RequestState>> find_lasting_commit(const Request& asked) const = 0;
  // The tries that are not sealed, after the last one that is. The history has the earlier ones.
  // `ref` is as the wallet spells it.
  virtual Result<std::vector<RequestState>> latest_tries(Operation operation,
                                                         const std::string& ref) const = 0;
  // As LikeIndex::refs_like.
  virtual Result<std::vector<std::string>> refs_like(const Request& request) const = 0;
  // Waits for the outcome of a request that an answer or `find` gave. When patience runs out,
  // `done` gets the request as it stands.
  virtual Result<> when_final(const Request& request, Duration patience,
                              Callback<const Answer&> done) = 0;
  // Requests with no outcome, in order of entry: those that await approval, and all the others.
  virtual const RecordsByTicket& held() const = 0;
  virtual const RecordsByTicket& pending() const = 0;
  // Every request that the history does not have yet, with or without an outcome.
  virtual std::vector<SharedRecord> unsealed() const = 0;
  // The newest of those under a reference as the wallet spells it, or null.
  virtual RecordView find_unsealed(Operation operation, const std::string& ref) const = 0;

  // An outcome comes on its receipt, up to a seal before the contracts have read it. This waits
  // until they have read every outcome given before the call, or fails with `catching_up` after
  // two seconds. Show a clerk its balances only from here.
  virtual void when_current(Callback<Result<>> done) = 0;
  // It waits as `when_current` does.
  virtual void history(HistoryQuery query, Callback<Result<std::vector<HistoryEntry>>> done) = 0;
  // The same without that wait, for the further pages of a long read.
  virtual void more_history(HistoryQuery query,
                            Callback<Result<std::vector<HistoryEntry>>> done) = 0;

  virtual const Catalogue& catalogue() const = 0;
  virtual const Contracts& contracts() const = 0;
  // The contract of this class, which must be among them.
  template <class T>
  T& contract() const {
    for (const auto& each : contracts()) {
      if (auto* found = dynamic_cast<T*>(each.get())) return *found;
    }
    halt("the wallet has this contract", __FILE__, __LINE__);
  }

  // The requests that it took before it had caught up, if `check_may_act` failed once it had. They
  // stay pending, and none is sent.
  virtual const RecordsByTicket& unconfirmed_entries() = 0;
  // Those that stand go on, and the administrator withdraws the rest. The wallet must be ready.
  virtual void confirm_entries(const std::function<bool(const RequestState&)>& stands,
                               const std::string& administrator) = 0;

  // While any is unconfirmed, the wallet takes no new request and sends nothing.
  virtual const Losses& losses() const = 0;
  // False from when it hears of a recovery until it has read all that the recovery kept.
  virtual bool knows_its_losses() const = 0;
  // The wallet must be ready, since the list may change until then.
  virtual void confirm_losses() = 0;
  // For the banks, when they draft a recovery.
  virtual Result<std::optional<ledger::Certificate>> newest_certificate() = 0;

  virtual const Counters& counters() const = 0;
  // What keeps requests from their answers and needs an operator, if anything.
  virtual std::optional<Error> fault() const = 0;

  // For progress and the member's own record, other records such as acts, and other tables.
  virtual Follower& follower() = 0;
  virtual LedgerClock& clock() = 0;
  virtual Client& client() = 0;
  virtual Store& store() = 0;
};

}  // namespace pledger::wallet
