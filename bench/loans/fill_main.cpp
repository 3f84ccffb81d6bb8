// Gives a stopped bank's wallet a made-up history of lending, and no loan book, as an earlier
// release would have left it. Its ledger must have one bank, and must have been aged, since the
// history takes the positions of those transactions. The history is not on the ledger, and moves no
// balance.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <random>

#include "config/settings.h"
#include "contracts/pool/wallet/plan/testing/rehearsal.h"
#include "contracts/pool/wallet/upgrade/loans_upgrade.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool {
namespace {

constexpr size_t kLoansAtOnce = 8;

class Filler final : wallet::Replication {
 public:
  Filler(const std::shared_ptr<wallet::Storage>& storage, MemberId borrowers)
      : store_(loop_, loop_, storage),
        newest_(storage->history({.limit = 1}).and_then(wallet::from_rows).value().at(0)) {
    std::vector roles(borrowers + 1, notes::Role::exporter);
    roles[0] = notes::Role::bank;
    registry_ = plan::registry_of(roles);
    PLEDGER_CHECK(book_.load().has_value());
    store_.erase(LoansUpgrade::kTable, {});
  }

  void set_terms(MemberId borrower) {
    const LineTerms terms{{40'000 + borrower % 50'000}, {}, {20'000}, {1'000}};
    add({sent(Operation::terms, fmt::format("T-{}", borrower), {}, borrower, {.terms = terms})});
  }

  // A third are overdue. Of each eight one is repaid, and another in part.
  void lend(MemberId borrower) {
    const Date today = date_at(newest_.unix_time_ms, {});
    const ledger::Position position = newest_.position + 1;
    std::vector<wallet::HistoryLine> payments;
    std::vector<wallet::HistoryLine> answers;
    Amount amount;
    for (uint8_t index = 0; index < kLoansAtOnce; ++index) {
      amount = {int64_t(100 + random_() % 200)};
      const Date first = today + -int(random_() % 300);
      payments.push_back(
          {wallet::Transfer{borrower, to_wallet(Operation::pay), amount,
                            fmt::format("INV-{:07}", loans_++), pack({.due = first + 200})}});
      answers.push_back(sent(Operation::accept, to_string(Place{position, index}), amount, borrower,
                             {.value_date = first}));
    }
    paybacks_.push_back(sent(Operation::pay, fmt::format("WIRE-{}", position), amount + Amount{50},
                             borrower, {.loan = Place{position, kLoansAtOnce - 1}}));
    add(std::move(payments));
    add(std::move(answers));
  }

  void pay_back_all_but(size_t left) {
    for (; paybacks_.size() > left; paybacks_.pop_front()) add({paybacks_.front()});
  }

  // The history must end before the ledger's next seal, so its year takes a second.
  void let_time_pass() { ++newest_.unix_time_ms; }

  void save() { loop_.run_for(2 * wallet::Store::kLinger); }

 private:
  void commit(std::shared_ptr<const wallet::WriteBatch> /*batch*/, Task done) override {
    loop_.post(std::move(done));
  }

  static wallet::HistoryLine sent(Operation operation, std::string ref, Amount amount, MemberId to,
                                  const Details& details) {
    return {wallet::Decision{{to_wallet(operation), std::move(ref), amount, to, 0, pack(details)}}};
  }

  void add(std::vector<wallet::HistoryLine> lines) {
    ledger::SealHeader seal;
    seal.unix_time_ms = newest_.unix_time_ms;
    book_.apply({*registry_, seal.format, ++newest_.position, seal.unix_time_ms}, lines);
    wallet::HistoryBuilder history(newest_.after);
    for (wallet::HistoryLine& line : lines) {
      store_.append(to_row(history.add(seal, newest_.position, std::move(line)), *registry_));
    }
    if (newest_.position % 10'000 == 0) save();
  }

  testing::VirtualLoop loop_;
  wallet::Store store_;
  wallet::Store nowhere_{loop_, loop_, std::make_shared<wallet::MemoryStorage>(), this};
  LineBook book_{store_, nowhere_};
  wallet::HistoryEntry newest_;
  notes::Registry::Ptr registry_;
  std::mt19937_64 random_{std::random_device()()};
  size_t loans_ = 0;
  std::deque<wallet::HistoryLine> paybacks_;
};

void fill(const std::string& config_file, MemberId lines, size_t loans) {
  const auto settings = config::load<service::Config>(config_file).value();
  Filler filler(service::open_storage(settings.data, load_seed(settings).value()).value(), lines);
  for (MemberId borrower = 1; borrower <= lines; ++borrower) filler.set_terms(borrower);
  // Every line gets some. Of the rest, the line of rank n gets a share of about 1 / n.
  std::mt19937_64 random(std::random_device{}());
  const size_t rounds = loans / kLoansAtOnce;
  for (size_t round = 0; round < rounds; ++round) {
    const double rank = std::pow(lines, std::uniform_real_distribution()(random));
    filler.lend(round < lines ? MemberId(round + 1) : MemberId(rank));
    filler.pay_back_all_but(rounds / 6);
    if (round % (1 + rounds / 1'000) == 0) filler.let_time_pass();
  }
  filler.pay_back_all_but(0);
  filler.save();
}

}  // namespace
}  // namespace pledger::pool

int main(int argc, char** argv) {
  std::string config_file;
  uint32_t lines = 0;
  size_t loans = 0;
  CLI::App app("Fills a stopped bank's wallet with loans, for bench/service/loan_book.py.");
  app.add_option("config", config_file)->required();
  app.add_option("lines", lines)->required();
  app.add_option("loans", loans)->required();
  CLI11_PARSE(app, argc, argv);
  pledger::pool::fill(config_file, lines, loans);
}
