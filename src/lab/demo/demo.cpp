#include "demo/demo.h"

#include <fmt/format.h>

#include "archive/check.h"
#include "archive/notes.h"

#include <future>

#include "cluster/sample.h"
#include "demo/views.h"

namespace pledger::demo {
namespace {

constexpr const char* kFirstBank = "bank-01";
constexpr const char* kSecondBank = "bank-02";
constexpr const char* kFirst = "exporter-0001";
constexpr const char* kSecond = "exporter-0002";
constexpr const char* kThird = "exporter-0003";

void announce(std::string_view step) { fmt::print("\n{}\n", step); }

Result<> draw_together(Clerks& clerks) {
  announce("2. Seven clerks enter requests at once. Each exporter has a limit of 1000000.00.");
  return clerks.enter({{kFirst, "draw", "INV-1001", "125000.37"},
                       {kFirst, "draw", "INV-1002", "48200.51"},
                       {kFirst, "draw", "INV-1003", "9315.12"},
                       {kSecond, "draw", "INV-2001", "310450.75"},
                       {kSecond, "draw", "INV-2002", "72111.09"},
                       {kThird, "draw", "INV-3001", "640020.43"},
                       {kFirstBank, "grant", "LIM-0001", "250000.19", kThird}});
}

Result<> lose_the_leader(Clerks& clerks, cluster::Cluster& cluster,
                         std::chrono::milliseconds proving_time) {
  announce("3. The leader is killed while requests are on their way. They only take longer.");
  const auto leader = cluster.leader();
  PLEDGER_TRY(leader);
  const auto killing = std::async(std::launch::async, [&] {
    std::this_thread::sleep_for(proving_time);
    cluster.kill(*leader);
    fmt::print("   Killed {}.\n", cluster.layout().name_of(*leader));
  });
  PLEDGER_TRY(clerks.enter({{kFirst, "repay", "REP-1001", "25000.37"},
                            {kSecond, "draw", "INV-2003", "17438.16"},
                            {kThird, "repay", "REP-3001", "40020.43"}}));
  killing.wait();
  return cluster.leader().map([&](cluster::Part next) {
    fmt::print("   {} leads now.\n", cluster.layout().name_of(next));
  });
}

Result<> repeat_a_reference(Clerks& clerks) {
  announce(
      "4. A reference is entered again, and then with another amount. Neither draws anything.");
  PLEDGER_TRY(clerks.enter({{kFirst, "draw", "INV-1001", "125000.37", "", "repeated"}}));
  return clerks.enter({{kFirst, "draw", "INV-1001", "999.00", "", "conflict"}});
}

Result<> exceed_a_limit(Clerks& clerks) {
  announce("5. An exporter draws one cent more than it has left.");
  return clerks.enter({{kSecond, "draw", "INV-2004", "600000.01", "", "refused"}});
}

Result<> pay_out(Clerks& clerks) {
  announce(
      "6. An exporter asks its bank for what it has drawn. The bank accepts, and then wires it.");
  PLEDGER_TRY(clerks.enter({{kSecond, "pay", "PAY-2001", "300000.61", kSecondBank}}));
  const auto id = show_payment(clerks, kSecondBank, "awaiting");
  PLEDGER_TRY(id);
  PLEDGER_TRY(clerks.enter({{kSecondBank, "accept", *id, "300000.61", kSecond}}));
  PLEDGER_TRY(show_payment(clerks, kSecond, "accepted"));
  return show_line(clerks, kSecondBank, kSecond, "300000.61");
}

Result<> show_views(const Clerks& clerks, const cluster::Cluster& cluster) {
  announce("7. Each party sees its own balances, and nobody else's.");
  PLEDGER_TRY(show_balances(clerks, {{kFirstBank, "99749999.81", "0.00"},
                                     {kSecondBank, "101000000.00", "0.00"},
                                     {kFirst, "1000000.00", "157515.63"},
                                     {kSecond, "1000000.00", "400000.00"},
                                     {kThird, "1250000.19", "600000.00"}}));
  announce("8. Others see transactions of one size that name nobody. Requests may share one.");
  return show_ledger(cluster, clerks.committed());
}

Result<> show_archive(const cluster::Cluster& cluster) {
  announce("9. An archive has judged every seal, and keeps the ledger apart from the validators.");
  const cluster::Layout& layout = cluster.layout();
  const cluster::Part part{cluster::Kind::archive, 0};
  PLEDGER_TRY(cluster.await_ready(part));
  const auto config = config::load<archive::Config>(layout.config_of(part));
  PLEDGER_TRY(config);
  const auto contents = archive::open_contents(*config, layout.charter());
  PLEDGER_TRY(contents);
  const ledger::SealNumber last = (*contents)->end().number();
  const auto found = archive::check_seals(**contents, {1, last});
  PLEDGER_TRY(found);
  if (!found->lost.empty()) return fail("damaged", "the archive has lost seals");
  fmt::print("   Its {} objects are whole, and certified up to seal {}.\n", found->objects, last);
  return {};
}

}  // namespace

Result<> run(const std::filesystem::path& folder, std::chrono::milliseconds proving_time,
             bool has_archive) {
  fmt::print(
      "1. Starting five validators, two relays, and the wallets of two banks and three "
      "exporters.\n   A proof costs {} ms of CPU. It is a mock, and not fit for real money.\n",
      proving_time.count());
  const auto layout = cluster::Layout::create(
      folder, {.consortium = cluster::sample_consortium(2, 3),
               .archives = has_archive ? 1U : 0U,
               .wallets = {kFirstBank, kSecondBank, kFirst, kSecond, kThird},
               .proving_time = proving_time});
  PLEDGER_TRY(layout);
  cluster::Cluster cluster(*layout);
  PLEDGER_TRY(cluster.start());
  Clerks clerks;
  PLEDGER_TRY(clerks.sign_in(*layout));

  PLEDGER_TRY(draw_together(clerks));
  PLEDGER_TRY(lose_the_leader(clerks, cluster, proving_time));
  PLEDGER_TRY(repeat_a_reference(clerks));
  PLEDGER_TRY(exceed_a_limit(clerks));
  PLEDGER_TRY(pay_out(clerks));
  PLEDGER_TRY(show_views(clerks, cluster));
  if (has_archive) PLEDGER_TRY(show_archive(cluster));
  cluster.stop();
  PLEDGER_TRY(search_for_leaks(*layout, clerks.committed()));
  announce("Every answer and balance was right, and everything has stopped.");
  return {};
}

}  // namespace pledger::demo
