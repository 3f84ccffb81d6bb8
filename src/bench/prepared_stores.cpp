#include "bench/prepared_stores.h"

#include <future>

#include "base/parallel.h"
#include "bench/one_thread.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/holdings.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "proof/mock.h"
#include "protocol/feed_signature.h"
#include "wallet/store/database.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/sparse_tree.h"
#include "wallet/wallet.h"

namespace pledger::bench {
namespace {

using wallet::Response;

constexpr const char* kStoreFile = "wallet.db";
// A step that takes this long has failed to write, or the wallet does not accept the genesis.
constexpr auto kPatience = std::chrono::minutes(5);

// Serves the genesis, and leaves everything else unanswered. So a wallet never gets ready on it,
// and starts no transaction.
class GenesisOnly final : public wallet::Transport {
 public:
  GenesisOnly(Loop& loop, const ledger::SealFiles& files) : loop_(loop), files_(files) {}

  // Whom the wallet must trust meanwhile. It stores nothing of this.
  std::shared_ptr<const wallet::KnownValidators> as_validator_of(const ledger::LedgerId& id) const {
    const ledger::Charter charter{
        .validators = {
            {.signer = signer_.key(), .envelope = crypto::exchange_key(crypto::random_key())}}};
    return std::make_shared<wallet::KnownValidators>(id,
                                                     ledger::ValidatorSet::of_founders(charter));
  }

  uint32_t routes() const override { return 1; }
  uint32_t sources() const override { return 1; }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {}
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}
  void get(uint32_t, const protocol::FeedRange& range, Duration, const net::SharedControl&,
           Callback<Response> done) override {
    if (range.first != 1) return;
    const Bytes& file = files_[index_of(range.part)];
    Response response{.status = Response::kOk};
    protocol::append_feed_file(response.body, file);
    if (range.with_certificate) protocol::append_feed_file(response.body, {});
    if (range.part == ledger::Part::scan) {
      response.feed_signature = protocol::sign_feed(0, signer_, ledger::read_header(file).value());
    }
    loop_.post([done = std::move(done), response = std::move(response)]() mutable {
      done(std::move(response));
    });
  }

 private:
  Loop& loop_;
  const ledger::SealFiles& files_;
  const crypto::Signer signer_{crypto::random_key()};
};

// Stands in for the follower, of which Holdings need only the paths.
class PathKeeper final : public wallet::Follower {
 public:
  explicit PathKeeper(wallet::Store& store) : tree_(store) {}

  Result<> load() { return tree_.load(); }
  void advance(const wallet::TreeStep& step) { tree_.advance(*(step_ = &step)); }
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
  Result<> forget_all() override { unused(); }
  wallet::Progress progress() const override { unused(); }
  const std::optional<Error>& failure() const override { unused(); }

  wallet::SparseTree tree_;
  const wallet::TreeStep* step_ = nullptr;
};

Result<> await(std::promise<void>& written) {
  if (written.get_future().wait_for(kPatience) == std::future_status::ready) return {};
  return fail("not_ready", "a wallet's store could not be prepared; check the disk's free space");
}

// A real wallet reads the genesis, since that opens its lines and its history too.
Result<> read_genesis(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                      const notes::Seed& seed) {
  struct Watcher final : wallet::Listener {
    bool made(const ledger::ScanRow&) const override { return false; }
    void on_seal(const wallet::SealView&, std::span<const wallet::Finding>) override {
      store->when_durable([this] { written.set_value(); });
    }
    wallet::Store* store = nullptr;
    std::promise<void> written;
  } watcher;
  OneThread thread("prepare");
  GenesisOnly transport(thread.loop, old.genesis_files);
  const proof::MockProver prover;
  wallet::PooledProving proving(thread.loop, thread, prover, 1);
  Result<std::unique_ptr<wallet::Wallet>> wallet;
  thread.loop.call([&] {
    wallet =
        wallet::Wallet::open(seed, transport.as_validator_of(old.last->ledger), pool::pool_alone(),
                             {.loop = thread.loop,
                              .disk = thread,
                              .scanning = thread,
                              .proving = proving,
                              .transport = transport,
                              .storage = storage,
                              .listeners = {&watcher},
                              .check_acts = consortium::check_acts});
    if (wallet) watcher.store = &(*wallet)->store();
  });
  const Result<> written = wallet ? await(watcher.written) : fail(wallet.error());
  thread.loop.stop();
  return written;
}

// Filler rows only move notes, so they need no more of the wallet than its notes and their paths.
Result<> take_in_filler(wallet::Store& store, const OldSeals& old, notes::MemberId member) {
  wallet::Bookmark bookmark(store);
  PLEDGER_TRY(bookmark.load(old.last->ledger));
  PathKeeper paths(store);
  PLEDGER_TRY(paths.load());
  pool::Holdings holdings(store);
  PLEDGER_TRY(holdings.load());

  const std::vector<OldSeals::OwnRow>& rows = old.own_rows.at(member);
  auto row = rows.begin();
  for (const wallet::TreeStep& step : old.filler_steps) {
    paths.advance(step);
    for (; row != rows.end() && row->position < step.frontier().size; ++row) {
      for (const notes::PieceId& id : row->effects.spent) holdings.spend(id, paths);
      holdings.add(row->position, row->effects.notes, paths);
    }
  }
  paths.save();
  bookmark.advance(*old.last);
  bookmark.set_waypoint(*old.last);
  bookmark.set_details_for_others(0);  // No other store has ever made a transaction.
  bookmark.save();
  return {};
}

}  // namespace

Result<> prepare_store(const std::shared_ptr<wallet::Storage>& storage, const OldSeals& old,
                       const notes::Seed& seed, notes::MemberId member) {
  PLEDGER_TRY(read_genesis(storage, old, seed));
  OneThread thread("prepare");
  wallet::Store store(thread.loop, thread, storage);
  std::promise<void> written;
  Result<> taken;
  thread.loop.call([&] {
    taken = take_in_filler(store, old, member);
    store.when_durable([&] { written.set_value(); });
  });
  taken = taken.and_then([&] { return await(written); });
  thread.loop.stop();
  return taken;
}

Result<std::shared_ptr<wallet::Storage>> open_store(const cluster::Layout& layout,
                                                    const std::string& party,
                                                    const notes::Seed& seed) {
  const std::filesystem::path folder = layout.wallet_folder(party);
  std::error_code reported_by_open;
  std::filesystem::create_directories(folder, reported_by_open);
  const crypto::Key key(crypto::hash<crypto::KeyBytes>("pledger.bench-store", seed.reveal()));
  return wallet::open_database(folder / kStoreFile, key);
}

Result<ledger::SealHeader> prepare_stores(const cluster::Layout& layout, const Workload& workload,
                                          std::span<const notes::Seed> seeds,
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
  const auto old = layout.read_genesis().and_then([&](const ledger::Genesis& genesis) {
    return make_old_seals(genesis, seeds, history, parties);
  });
  PLEDGER_TRY(old);
  std::vector<Result<>> prepared(parties.size());
  for_each_index(parties.size(), 0, [&](size_t i) {
    const notes::Seed& seed = seeds[parties[i]];
    prepared[i] =
        open_store(layout, workload.name_of(parties[i]), seed).and_then([&](const auto& storage) {
          return prepare_store(storage, *old, seed, parties[i]);
        });
  });
  for (const Result<>& one : prepared) PLEDGER_TRY(one);
  return old->last->header;
}

}  // namespace pledger::bench
