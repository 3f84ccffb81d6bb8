#include <fmt/format.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <deque>
#include <future>

#include "base/cores.h"
#include "base/files.h"
#include "cases.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "net/worker_pool.h"
#include "wallet/link/https_transport.h"
#include "wallet/store/database.h"
#include "wallet/wallet.h"

namespace pledger::wallet_bench {
namespace {

using namespace std::chrono_literals;

// Both ways on every open socket, with HTTP and TLS, without the headers of TCP and IP.
uint64_t traffic_bytes() {
  uint64_t total = 0;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(std::stoi(descriptor.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size);
    total += info.tcpi_bytes_received + info.tcpi_bytes_acked;
  }
  return total;
}

// It never finishes a proof, so the wallet cannot merge away the notes that are being measured.
class NoProving final : public wallet::Proving {
  size_t slots() const override { return 1; }
  Duration proof_time() const override { return {}; }
  void prove(const ledger::LedgerId&, wallet::Built,
             Callback<Result<ledger::Transaction>>) override {}
};

struct Threads {
  ~Threads() {
    disk.stop();
    scanning.stop();
    loop.stop();
  }

  net::EventLoop loop{"wallet"};
  net::WorkerPool disk{"disk", 1};
  net::WorkerPool scanning{"scan", usable_cores()};
};

class Rig {
 public:
  explicit Rig(Threads& threads)
      : loop_(threads.loop), disk_(threads.disk), scanning_(threads.scanning) {}
  ~Rig() {
    loop_.call([this] { wallet_.reset(); });
  }

  Result<> open(const Ticket& ticket, const Party& party, const std::filesystem::path& file) {
    const auto tls = net::Tls::make({.roots_pem = {ticket.authority_pem}});
    PLEDGER_TRY(tls);
    transport_ = wallet::open_https_transport(
        loop_, std::make_shared<wallet::Endpoints>(wallet::Endpoints{{ticket.server}, {}, *tls}));
    const auto storage = wallet::open_database(file, crypto::Key());
    PLEDGER_TRY(storage);
    Result<> opened;
    loop_.call([&] {
      opened =
          wallet::Wallet::open(notes::import_seed(party.seed).value(),
                               wallet::Client::Validators::of(ticket.charter), pool::pool_alone(),
                               {loop_,
                                disk_,
                                scanning_,
                                proving_,
                                *transport_,
                                *storage,
                                {},
                                consortium::check_acts})
              .map([&](auto wallet) { wallet_ = std::move(wallet); });
    });
    return opened;
  }

  void await_ready() {
    std::promise<void> ready;
    loop_.call([&] {
      wallet_->when_ready([&] { wallet_->store().when_durable([&] { ready.set_value(); }); });
    });
    for (const auto future = ready.get_future();
         future.wait_for(5s) != std::future_status::ready;) {
      const wallet::Progress now = progress();
      fmt::print(stderr, "  {} of {} transactions\n", now.reached, now.confirmed);
    }
  }

  Result<> check(const Party& party) {
    std::promise<bool> is_right;
    loop_.call([&] {
      wallet_->history({.limit = party.history_lines + 1}, [&](auto lines) {
        is_right.set_value(lines.value().size() == party.history_lines &&
                           lines->front().after == party.balances.values() &&
                           pool::standing_of(*wallet_).value().balances == party.balances);
      });
    });
    if (!is_right.get_future().get()) return fail("wrong", "the balances or the history differ");
    return {};
  }

  wallet::Progress progress() {
    wallet::Progress now;
    loop_.call([&] { now = wallet_->follower().progress(); });
    return now;
  }

 private:
  net::EventLoop& loop_;
  net::WorkerPool& disk_;
  net::WorkerPool& scanning_;
  NoProving proving_;
  std::unique_ptr<wallet::Transport> transport_;
  std::unique_ptr<wallet::Wallet> wallet_;
};

ledger::Position rows_read(std::deque<Rig>& rigs) {
  ledger::Position rows = 0;
  for (Rig& rig : rigs) rows += rig.progress().reached;
  return rows;
}

// The figures are each wallet's.
void follow(std::deque<Rig>& rigs, std::chrono::seconds span) {
  // An exporter goes on reading detail files for some seals after a start, and a bank for ever.
  const auto reads_details = [&] { return rigs.back().progress().reads_details; };
  for (const Stopwatch waited; reads_details() && waited.seconds() < 30;) {
    std::this_thread::sleep_for(100ms);
  }
  const bool has_details = reads_details();
  const ledger::Position rows_before = rows_read(rigs);
  const uint64_t bytes_before = traffic_bytes();
  const Stopwatch watch;
  std::this_thread::sleep_for(span);
  const double cpu_s = watch.cpu_seconds();
  const double wallet_s = watch.seconds() * rigs.size();
  const auto rows = static_cast<double>(rows_read(rigs) - rows_before);
  fmt::print(
      "  following {:.0f} tx/s, {} detail files: {:.3f}% of a core, {:.2f} us and {:.1f} bytes "
      "each\n",
      rows / wallet_s, has_details ? "with" : "without", 100 * cpu_s / wallet_s, 1e6 * cpu_s / rows,
      (traffic_bytes() - bytes_before) / rows);
}

}  // namespace

Result<> run_wallet(const std::filesystem::path& folder, bool is_bank, unsigned follow_seconds,
                    unsigned copies) {
  const auto ticket = read_file(folder / kTicketFile).and_then(decode<Ticket>);
  PLEDGER_TRY(ticket);
  const Party& party = is_bank ? ticket->bank : ticket->exporter;
  const std::string name = is_bank ? "bank" : "exporter";
  const char* what = std::filesystem::exists(folder / name) ? "started" : "restored";

  const Stopwatch watch;
  Threads threads;
  std::deque<Rig> rigs;
  Rig& rig = rigs.emplace_back(threads);
  PLEDGER_TRY(rig.open(*ticket, party, folder / name));
  rig.await_ready();
  fmt::print(
      "{} {} in {:.2f} s ({:.1f} s of CPU on {} cores, {:.0f} MB at most): {} transactions, {} "
      "bytes\n",
      name, what, watch.seconds(), watch.cpu_seconds(), usable_cores(), peak_megabytes(),
      rig.progress().reached, traffic_bytes());
  PLEDGER_TRY(rig.check(party));
  while (rigs.size() < copies) {
    const auto file = folder / fmt::format("{}-{}", name, rigs.size());
    PLEDGER_TRY(rigs.emplace_back(threads).open(*ticket, party, file));
  }
  for (Rig& copy : rigs) copy.await_ready();
  if (follow_seconds > 0) follow(rigs, std::chrono::seconds(follow_seconds));
  return {};
}

}  // namespace pledger::wallet_bench
