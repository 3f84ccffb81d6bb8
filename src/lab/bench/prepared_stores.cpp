#include "bench/prepared_stores.h"

#include <future>

#include "base/parallel.h"
#include "bench/one_thread.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/holdings.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "host/core/mailroom.h"
#include "proof/mock.h"
#include "wallet/store/database.h"
#include "wallet/sync/source.h"
#include "wallet/wallet.h"

namespace pledger::bench {
namespace {

using wallet::Response;

constexpr const char* kStoreFile = "wallet.db";
// A step that takes this long has failed to write, or the wallet does not accept the genesis.
constexpr auto kPatience = std::chrono::minutes(5);

// Syncs mostly wait.
constexpr size_t kPreparersForEachCore = 2;

// It answers nothing, so a wallet never gets ready on it, and starts no transaction.
class Silence final : public wallet::Transport {
 public:
  // Whom the wallet calls meanwhile. It stores nothing of this.
  static std::shared_ptr<const wallet::KnownValidators> validators_of(const ledger::LedgerId& id) {
    static const ledger::SharedSet set = ledger::ValidatorSet::of_founders(
        {.validators = {{.signer = crypto::Signer(crypto::random_key()).key(),
                         .envelope = crypto::exchange_key(crypto::random_key())}}});
    return std::make_shared<wallet::KnownValidators>(id, set);
  }

  uint32_t routes() const override { return 1; }
  uint32_t sources() const override { return 1; }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {}
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}
  void get(uint32_t, const protocol::FeedRange&, Duration, const net::SharedControl&,
           Callback<Response>) override {}
};

// Gives a wallet the genesis with its member's rows, which were found for all members at once.
class GenesisSource final : public wallet::SealSource {
 public:
  GenesisSource(const wallet::SourceParts& parts, const OldSeals& old, MemberId member,
                std::promise<void>& written)
      : parts_(parts), old_(old), member_(member), written_(written) {}

  void start() override {
    parts_.ports.loop.post(lifetime_.guard([this] {
      parts_.applier.take(old_.genesis, old_.opening_rows.at(member_), /*is_waypoint=*/true);
      parts_.ports.store.when_durable([this] { written_.set_value(); });
    }));
  }
  void stop() override {}

 private:
  const wallet::SourceParts parts_;
  const OldSeals& old_;
  const MemberId member_;
  std::promise<void>& written_;
  Lifetime lifetime_;
};

// Stands in for the follower, of which Holdings need only the paths.
class PathKeeper final : public wallet::Follower {
 public:
  explicit PathKeeper(wallet::Store& store) : tree_(store) {}

  Result<> load() { return tree_.load(); }
  void advance(const OldSeals::Step& step) {
    step_ = &step.tree;
    tree_.add(step.late_nodes);
  }
  void save() { tree_.save(); }
  void keep(ledger::Position position) override { tree_.keep(position, *step_); }
  void forget(ledger::Position position) override { tree_.forget(position); }

 private:
  [[noreturn]] static void unused() { halt("holdings ask only about paths", __FILE__, __LINE__); }
  const wallet::SharedSeal& head() const override { unused(); }
  bool is_certified() const override { unused(); }
  bool was_level() const override { unused(); }
  bool has_applied_head() const override { unused(); }
  const notes::Member* self() const override { unused(); }
  Result<> check_key() const override { unused(); }
  ledger::TreePath path(ledger::Position) const override { unused(); }
  void when_reached(ledger::Position, Task) override { unused(); }
  void catch_up(Task) override { unused(); }
  void stop() override { unused(); }
  void go_on() override { unused(); }
  void when_all_is_readable(Task /*task*/) override { unused(); }
  Result<> forget_all() override { unused(); }
  wallet::Progress progress() const override { unused(); }
  const std::optional<Error>& failure() const override { unused(); }

  wallet::SparseTree tree_;
  const wallet::TreeStep* step_ = nullptr;
};

// A thread for each store would map and unmap memory, for which all a process's threads queue.
OneThread& callers_helper() {
  thread_local OneThread thread("prepare");
  return thread;
}

Result<> await(std::promise<void>& written) {
  if (written.get_future().wait_for(kPatience) == std::future_status::ready) return {};
  return fail("not_ready", "a wallet's store could not be prepared; check the disk's free space");
}

// A real wallet reads the genesis, since that opens its lines and its history too.
Result<> read_genesis(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                      const notes::Seed& seed, MemberId member) {
  std::promise<void> saved;
  const auto open_follower = [&](wallet::FollowerPorts ports, const auto& ledger, const auto& key,
                                 auto listeners) {
    ports.source = [&](const wallet::SourceParts& parts) {
      return std::make_unique<GenesisSource>(parts, old, member, saved);
    };
    return wallet::Follower::open(ports, ledger, key, std::move(listeners));
  };
  OneThread& thread = callers_helper();
  Silence transport;
  const proof::MockProver prover;
  wallet::PooledProving proving(thread.loop, thread, prover, 1);
  Result<std::unique_ptr<wallet::Wallet>> wallet;
  thread.loop.call([&] {
    wallet =
        wallet::Wallet::open(seed, Silence::validators_of(old.last->ledger), pool::pool_alone(),
                             {.loop = thread.loop,
                              .disk = thread,
                              .scanning = thread,
                              .proving = proving,
                              .transport = transport,
                              .storage = storage,
                              .check_acts = consortium::check_acts,
                              .open_follower = open_follower,
                              .commons = old.commons});
  });
  const Result<> written = wallet ? await(saved) : fail(wallet.error());
  thread.loop.call([&] { wallet = nullptr; });
  return written;
}

// Filler rows only move notes, so they need no more of the wallet than its notes and their paths.
Result<> take_in_filler(wallet::Store& store, const OldSeals& old, notes::MemberId member,
                        wallet::Bookmark& bookmark) {
  PathKeeper paths(store);
  PLEDGER_TRY(paths.load());
  pool::Holdings holdings(store);
  PLEDGER_TRY(holdings.load());

  const std::vector<OldSeals::OwnRow>& rows = old.own_rows.at(member);
  auto row = rows.begin();
  for (const OldSeals::Step& step : old.filler_steps) {
    paths.advance(step);
    for (; row != rows.end() && row->position < step.end; ++row) {
      for (const notes::PieceId& id : row->effects.spent) holdings.spend(id, paths);
      holdings.add(row->position, row->effects.notes, paths);
    }
  }
  paths.save();
  bookmark.advance(*old.last);
  bookmark.set_waypoint(*old.last);
  return {};
}

// Blocks until what `write` has written is synced.
Result<> write_through(const std::shared_ptr<wallet::Storage>& storage,
                       const std::function<Result<>(wallet::Store&)>& write) {
  OneThread& thread = callers_helper();
  std::optional<wallet::Store> store;
  std::promise<void> written;
  Result<> taken;
  thread.loop.call([&] {
    taken = write(store.emplace(thread.loop, thread, storage));
    store->when_durable([&] { written.set_value(); });
  });
  taken = taken.and_then([&] { return await(written); });
  thread.loop.call([&] { store.reset(); });
  return taken;
}

Result<std::shared_ptr<wallet::Storage>> open_in(const std::filesystem::path& folder,
                                                 const char* name, const auto& secret,
                                                 wallet::Keeping keeping = {}) {
  std::error_code reported_by_open;
  std::filesystem::create_directories(folder, reported_by_open);
  const crypto::Key key(crypto::hash<crypto::KeyBytes>("pledger.bench-store", secret));
  return wallet::open_database(folder / name, key, {}, keeping);
}

}  // namespace

Result<> prepare_store(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                       const notes::Seed& seed, notes::MemberId member, Mode mode) {
  PLEDGER_TRY(read_genesis(storage, old, seed, member));
  return write_through(storage, [&](wallet::Store& store) -> Result<> {
    wallet::Bookmark bookmark(store, old.commons);
    PLEDGER_TRY(bookmark.load(old.last->ledger));
    if (mode != Mode::asleep) PLEDGER_TRY(take_in_filler(store, old, member, bookmark));
    bookmark.set_certified(mode == Mode::asleep);  // It was level when it was turned off.
    bookmark.set_details_for_others(0);            // No other store has ever made a transaction.
    bookmark.save();
    return {};
  });
}

Result<std::shared_ptr<wallet::Storage>> open_store(const cluster::Layout& layout,
                                                    const std::string& party,
                                                    const notes::Seed& seed, bool is_hosted) {
  return open_in(layout.wallet_folder(party), kStoreFile, seed.reveal(),
                 {.is_one_of_many = is_hosted, .was_closed_cleanly = is_hosted});
}

Result<std::shared_ptr<wallet::Storage>> open_mail(const cluster::Layout& layout, uint32_t driver) {
  return open_in(layout.folder() / "hosts" / cluster::host_name(driver), "mail.db",
                 layout.charter().nonce);
}

Result<> prepare_mail(const cluster::Layout& layout, uint32_t driver,
                      const wallet::SealView& last) {
  return open_mail(layout, driver).and_then([&](const auto& storage) {
    return write_through(
        storage, [&](wallet::Store& store) { return host::Mailroom::prepare(store, last); });
  });
}

Result<Prepared> prepare_stores(const cluster::Layout& layout, const Workload& workload,
                                const Roster& roster, std::span<const notes::Seed> seeds,
                                const cluster::History& history,
                                std::span<const MemberId> parties) {
  for (const MemberId party : parties) {
    if (const auto file = layout.wallet_folder(workload.name_of(party)) / kStoreFile;
        exists(file)) {
      return fail("bad_folder", file.string() +
                                    " is from an earlier run. Each run needs a "
                                    "fresh ledger, and no stores of its wallets");
    }
  }
  const auto old = layout.read_genesis().and_then([&](ledger::Genesis&& genesis) {
    return make_old_seals(std::move(genesis), seeds, history, parties);
  });
  PLEDGER_TRY(old);
  std::vector<Result<>> prepared(parties.size());
  for_each_index(parties.size(), kPreparersForEachCore * usable_cores(), [&](size_t i) {
    const notes::Seed& seed = seeds[parties[i]];
    prepared[i] =
        open_store(layout, workload.name_of(parties[i]), seed).and_then([&](const auto& storage) {
          return prepare_store(storage, *old, seed, parties[i], roster.modes[parties[i]]);
        });
  });
  for (const Result<>& one : prepared) PLEDGER_TRY(one);
  return Prepared{old->last, old->commons};
}

}  // namespace pledger::bench
