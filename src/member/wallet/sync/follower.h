// Follows the ledger for one member: finds its rows, and keeps the paths of its notes.
#pragma once

#include "ledger/act_check.h"
#include "notes/amount.h"
#include "notes/keys.h"
#include "wallet/link/client.h"
#include "wallet/store/store.h"
#include "wallet/sync/departure.h"
#include "wallet/sync/found_row.h"
#include "wallet/sync/seal_view.h"
#include "wallet/sync/spool.h"

namespace pledger::wallet {

struct KeptLeaf;

// A row whose tag names the member. It may be of any contract, so pass over one that does not open.
struct Finding {
  ledger::Position position = 0;
  notes::MemberId sender = 0;  // The member itself, for a transaction under its own key.
  const ledger::ScanRow* scan = nullptr;
  // Set for every transaction under the member's key that no listener made. A bank has it for
  // every finding, and so does a member that reads attachments.
  const ledger::DetailRow* detail = nullptr;
  const notes::ViewingKey* key = nullptr;  // The one that the member had when the row was made.
  // Its place in the tree, under the root of the seal at hand or of `later_root`.
  const KeptLeaf* leaf = nullptr;
  std::optional<ledger::SealNumber> later_root{};
};

// A wallet's reader, or a viewer.
class Listener {
 public:
  virtual ~Listener() = default;

  // Whether this is one of its own attempts, so that it needs no detail row.
  virtual bool made(const ledger::ScanRow& row) const = 0;

  // Called for each seal in order, with findings in position order. Writes to the store from here
  // are atomic with the follower's cursor, so a seal with findings is seen exactly once. One
  // without may be seen again after a restart. A Leap leaves out those in which nothing happened.
  virtual void on_seal(const SealView& seal, std::span<const Finding> findings) = 0;
  // For seals up to the cursor, while a store that has never caught up by itself reads them. A host
  // may have moved the cursor past them, and it keeps what is public in no member's store.
  virtual void on_earlier_seal(const SealView&) {}
  // At a host: the rows that it would have written on a machine of its own.
  virtual void add_to(Departure&) const {}
};

class SealSource;
struct SourceParts;

// An earlier state of a store: the seal that it would read on from, and the last that it had
// applied.
struct DryStart {
  SharedSeal waypoint;
  ledger::SealHeader cursor;
};

struct FollowerPorts {
  Loop& loop;
  Workers& workers;  // For scanning. Not the provers', or seals would wait behind proofs.
  Client& client;
  Store& store;
  ledger::ActCheck check_acts;
  // For a reader of someone else's key. It reads detail files from the genesis on, since beginning
  // at the member's admission would show a relay whose key it is.
  bool hides_member = false;
  // Listeners see every seal with all its rows, so none is skipped or put off. The store must then
  // be in memory, since nothing waits for it.
  bool needs_every_row = false;
  Scratch scratch = {};  // For seals that have been fetched, and wait to be applied.
  std::shared_ptr<Commons> commons = {};
  // For a store that has none: see Bookmark. Without it, one is drawn at random.
  std::optional<uint32_t> waypoints_phase = {};
  // While it returns false, listeners see no new seal. It is asked again once the store is durable.
  std::function<bool()> may_hear = [] { return true; };
  // The key has turned out to replace an earlier one, so listeners will see the seals again from
  // the genesis, with the findings of all the member's keys. They had none until now.
  std::function<void()> on_starting_over = {};
  // The validators are in a later epoch than this one. The follower has stopped until `go_on`,
  // since listeners may have seen seals that were left out. Without the callback it goes on by
  // itself. It is called again if the seals that were kept then contradict those.
  ledger::Epoch epoch = 0;
  std::function<void()> on_recovery = {};
  // Without it, the follower reads scan files.
  std::function<std::unique_ptr<SealSource>(const SourceParts&)> source = {};
  // Follower::tip or may_name_tip may have changed, though listeners have seen no seal.
  std::function<void()> on_tip = [] {};
  // Where `when_all_is_readable` tries first, and whenever it is stuck. None stands for the
  // genesis.
  std::function<std::optional<DryStart>()> next_start = [] { return std::nullopt; };
  // Whether every finding in that seal needs its detail row, by what listeners have seen so far.
  std::function<bool(ledger::SealNumber)> reads_attachments = [](auto) { return false; };
};

struct Progress {
  ledger::Position reached = 0;
  ledger::Position confirmed = 0;  // The furthest that a quorum has confirmed to this wallet.
  bool reads_details = false;
  ledger::Position fetched = 0;  // What is beyond `reached` waits to be applied.
  uint64_t arriving = 0;         // About how many records' worth of bytes has come beyond that.
  ledger::SealNumber seal = 0;   // The last that listeners have seen.
  bool is_light = false;         // Whether it is reading summaries just now.
  size_t waiting_rows = 0;       // That a light wallet has found, and has yet to fetch.
  bool is_host_cut_off = false;  // A wallet that has just woken cannot yet know that by itself.
  bool is_hosted = false;
};

using CutsByBank = std::map<notes::MemberId, notes::Amount>;

// An empty store restores from the member's admission, and an old one from shortly before it
// stopped. Used from one loop. Callbacks run later than the call, and never after destruction.
class Follower {
 public:
  // The key may be admitted later. Listeners must outlive the follower.
  static Result<std::unique_ptr<Follower>> open(const FollowerPorts& ports,
                                                const ledger::LedgerId& ledger,
                                                const notes::ViewingKey& key,
                                                std::vector<Listener*> listeners);
  virtual ~Follower() = default;

  // The newest seal that listeners have seen, or are seeing. Null until there is one. After a
  // restart in a restore it is an older one, until the feed has come back to where that stopped.
  virtual const SharedSeal& head() const = 0;
  // Whether a certificate covers head(). Once the store has caught up, listeners see no other seal.
  // Before then, and with `needs_every_row`, they do, so nothing may be shown while this is false.
  virtual bool is_certified() const = 0;
  // Whether the store has ever caught up, in this run or an earlier one, and is certified.
  virtual bool was_level() const = 0;
  // Whether listeners have seen all of head(), and nothing later.
  virtual bool has_applied_head() const = 0;
  // The member's record as of head(). Null until it is admitted.
  virtual const notes::Member* self() const = 0;
  // Fails with `not_a_member` or `locked` unless the key can prove transactions as of head().
  virtual Result<> check_key() const = 0;

  // The newest seal that it knows, whose root proofs name. A light wallet's head() stays behind
  // this while rows wait to be fetched, and naming that older root would show as much.
  virtual const SharedSeal& tip() const { return head(); }
  // Whether the seals between the two have no act, and no transaction of the member's that the
  // listeners did not make.
  virtual bool may_name_tip() const { return true; }
  // A validator says where one of the listeners' transactions is. That may spare a slot.
  virtual void on_placed(const FoundRow& /*row*/) {}
  // A request waits for the rows before `end`. See Slots::need_before.
  virtual void need_mail_before(ledger::Position /*end*/) {}
  virtual std::map<notes::MemberId, size_t> waiting_rows_by_sender() const { return {}; }
  // For each bank that has rows between the two, the most that those take from its line. That is
  // kMaxAmount if they may do anything. None if it cannot tell whose a row is.
  virtual std::optional<CutsByBank> unread_cuts() const { return std::nullopt; }
  // Where the member's transaction with this leaf is, if between the two. `path` then reaches it.
  // A change of source makes it unknown again.
  virtual std::optional<ledger::Position> position_ahead(const ledger::TreeHash& /*leaf*/) const {
    return std::nullopt;
  }

  // Starts keeping the path of a finding in the seal at hand. Only from `on_seal`.
  virtual void keep(ledger::Position position) = 0;
  virtual void forget(ledger::Position position) = 0;
  // The path of a kept position under tip()'s anchor. After a restart, wait for `catch_up`.
  virtual ledger::TreePath path(ledger::Position position) const = 0;

  // Runs `task` once head() is certified, and covers `end` records.
  virtual void when_reached(ledger::Position end, Task task) = 0;
  // Runs `task` once head() covers a position that a quorum confirmed after this call.
  // Call it at the start: the first answer also sets where catching up ends.
  virtual void catch_up(Task task) = 0;

  // While it is stopped, listeners see nothing and no waiter runs.
  virtual void stop() = 0;
  virtual void go_on() = 0;
  // Runs `task` once the recovered ledger has proved to be readable from the last `next_start`,
  // which may be never. This one must stay stopped.
  virtual void when_all_is_readable(Task task) = 0;
  // The last seal that listeners have seen, if the store as it is now could be such a start.
  virtual std::optional<ledger::SealHeader> last_seal_to_start_from() const { return {}; }
  virtual bool needs_waypoints() const { return true; }  // Whether a start must have one.
  // Has the next follower on this store read from the start. This one must stay stopped.
  virtual Result<> forget_all() = 0;

  // Only at a host, and only while the store has all its mail.
  virtual std::optional<Departure> departure() const { return std::nullopt; }

  virtual Progress progress() const = 0;
  // Why it has stopped for good: the feed contradicts a validator, a seal is not understood, or an
  // act fails its check.
  virtual const std::optional<Error>& failure() const = 0;
};

// Whether a follower stopped because a certificate contradicts a seal that it had applied.
bool is_contradiction(const Error& failure);

}  // namespace pledger::wallet
