// A day's business at a bank, an exporter and a second copy of each, on one ledger. The input's
// bytes choose well-formed calls about a few references, so that each call meets the loans,
// refusals, approvals and files that earlier ones left, across restarts and outages.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "contracts/pool/rules/details.h"
#include "service/api/error_statuses.h"
#include "service/api/recent_calls.h"
#include "service/testing/test_service.h"
#include "testing/seeded_random.h"

namespace pledger::service {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Health = wallet::FakeNetwork::Health;

constexpr size_t kMaxSteps = 40;

// Past the input's end, every choice is the first.
class Choices {
 public:
  explicit Choices(ByteView input) : rest_(input) {}

  bool are_left() const { return !rest_.empty(); }
  size_t below(size_t count) {
    if (rest_.empty()) return 0;
    return std::exchange(rest_, rest_.subspan(1)).front() % count;
  }
  bool one_in(size_t count) { return below(count) == count - 1; }
  std::string of(const std::vector<std::string>& options) { return options[below(options.size())]; }

 private:
  ByteView rest_;
};

struct Kind {
  std::string operation;
  std::vector<std::string> fields;
  std::vector<std::string> may_have;
  bool names_a_payment = false;
};

const std::vector<Kind>& kinds() {
  static const std::vector<Kind> kKinds{
      {"pay", {"amount", "counterparty"}, {"due"}},
      {"pay", {"amount", "counterparty"}, {"loan", "invoice", "value_date", "interest", "fees"}},
      {"pay", {"wired", "counterparty"}, {"loan", "invoice", "value_date"}},
      {"draw", {"amount"}},
      {"repay", {"amount"}},
      {"grant", {"amount", "counterparty"}},
      {"release", {"amount", "counterparty"}},
      {"cut", {"amount", "counterparty"}},
      {"terms", {"rate", "counterparty"}, {"fee", "late_margin"}},
      {"stop", {"counterparty"}},
      {"resume", {"counterparty"}},
      {"reverse"},
      {"accept", {}, {"value_date", "due"}, true},
      {"cancel", {}, {}, true},
      {"extend", {"loan", "due", "counterparty"}}};
  return kKinds;
}

class Business {
 public:
  explicit Business(ByteView input) : choose_(input) {}

  void run() {
    for (size_t steps = 0; steps < kMaxSteps && choose_.are_left(); ++steps) take_step();
    bank_.set_validators(Health::up);
    bank_.loop.run_for(10s);
  }

 private:
  TestService& choose_wallet() {
    const bool is_bank = choose_.one_in(2);
    if (!choose_.one_in(8)) return is_bank ? bank_ : firm_;
    std::optional<TestService>& copy = copies_[is_bank ? 0 : 1];
    if (!copy) {
      copy.emplace(is_bank ? consortium::kAlder : consortium::kMill, bank_);
      call(*copy, copy->confirmation_of_restore("almighty"));
    }
    return *copy;
  }

  void take_step() {
    // A new copy must reach the ledger, so an outage lasts for a few steps at one wallet.
    TestService& wallet = choose_wallet();
    const size_t steps_in_outage = choose_.one_in(8) ? 1 + choose_.below(4) : 0;
    if (steps_in_outage > 0) wallet.set_validators(Health::refusing);
    for (size_t step = 0; step < std::max<size_t>(steps_in_outage, 1); ++step) act_at(wallet);
    wallet.set_validators(Health::up);
  }

  void act_at(TestService& wallet) {
    const std::string to =
        &wallet == &bank_ || (copies_[0] && &wallet == &*copies_[0]) ? "mill" : "alder";
    const std::string wait = choose_.of({"?wait=5", "?wait=0"});
    switch (choose_.below(12)) {
      case 0:
        return post(wallet, "/v1/draw-and-pay" + wait, pair(to).dump());
      case 1:
        return post(wallet, "/v1/payments/" + choose_.of({"accept", "return"}) + wait,
                    json{{"ids", json::array({id()})}}.dump());
      case 2:
        return post(wallet, "/v1/requests/many" + wait,
                    json{{"requests", json::array({request(to), request(to)})}}.dump());
      case 3:
        return upload(wallet, to);
      case 4:
        return decide(wallet);
      case 5:
        return read(wallet);
      case 6:
        wallet.cut_power_and_restart();
        [[fallthrough]];
      case 7:
        wallet.loop.run_for(500ms * choose_.below(8));
        return;
      default:
        return post(wallet, "/v1/requests" + wait, request(to).dump());
    }
  }

  std::string ref() { return choose_.of({"INV-1", "INV-2", "WIRE-1", "INV 1"}); }
  std::string amount() { return choose_.of({"100", "40", "0.01", "69950", "999999", "0"}); }
  std::string day() {
    const pool::Date today = pool::date_at(bank_.loop.unix_time_ms(), {});
    return to_string(today + std::array{0, -1, -20, 30, 400, -400}[choose_.below(6)]);
  }
  std::string digits() {
    const std::string digit = choose_.of({"1", "0", "9"});
    return std::string(1 + choose_.below(21), digit[0]);
  }
  std::string id() {
    if (choose_.one_in(4)) return "P" + digits() + "-0";
    const json payments = get(bank_, "/v1/payments").value("payments", json::array());
    for (const json& payment : payments) {
      if (std::ranges::count(ids_, payment["id"].get<std::string>()) == 0)
        ids_.push_back(payment["id"]);
    }
    return ids_.empty() ? "P1-0" : choose_.of(ids_);
  }

  std::string value_of(const std::string& field, const std::string& to) {
    if (field == "counterparty") return to;
    if (field == "loan") return id();
    if (field == "invoice") return ref();
    return field == "value_date" || field == "due" ? day() : amount();
  }

  // It has the fields of its kind, and perhaps one further detail.
  json body_of(const Kind& kind, const std::string& to) {
    json body{{"ref", kind.names_a_payment ? id() : ref()}};
    std::vector<std::string> fields = kind.fields;
    if (!kind.may_have.empty() && choose_.one_in(3)) fields.push_back(choose_.of(kind.may_have));
    for (const std::string& field : fields) {
      json& holder = field == "amount" || field == "counterparty" ? body : body["details"];
      holder[field] = value_of(field, to);
    }
    if (body.contains("amount") && !choose_.one_in(4))
      body["amount"] = amounts_.try_emplace(body["ref"], body["amount"]).first->second;
    if (choose_.one_in(2)) body["try_again"] = true;
    return body;
  }

  json pair(const std::string& to) {
    return body_of({"", {"amount", "counterparty"}, {"due"}}, to);
  }

  json request(const std::string& to) {
    const Kind& kind = kinds()[choose_.below(kinds().size())];
    json body = body_of(kind, to);
    body["operation"] = kind.operation;
    return body;
  }

  void upload(TestService& wallet, const std::string& to) {
    std::string file = "Reference,Operation,Amount,To\n";
    for (size_t rows = 1 + choose_.below(3); rows > 0; --rows) {
      const std::string operation = choose_.of({"draw-and-pay", "pay", "draw", "repay", "accept",
                                                "cancel", "reverse", "stop", "resume"});
      const std::array cells{choose_.one_in(3) ? id() : ref(), operation,
                             choose_.one_in(3) ? "" : amount(), choose_.one_in(3) ? "" : to};
      file += fmt::format("{}\n", fmt::join(cells, ","));
    }
    const json answer = call(wallet, TestService::request_by("enterer", "POST /v1/imports", file));
    if (answer.contains("id")) upload_ = "/v1/imports/" + answer["id"].get<std::string>();
    if (choose_.one_in(2)) post(wallet, upload_ + "/retry", "");
  }

  void decide(TestService& wallet) {
    call(wallet,
         TestService::request_by("administrator", "PUT /v1/policy", R"({"approval_above":"50"})"));
    const json held = get(wallet, "/v1/approvals").value("requests", json::array());
    if (held.empty()) return;
    const json& one = held[choose_.below(held.size())];
    json named;
    for (const char* field : {"operation", "ref", "amount", "counterparty", "details"}) {
      if (one.contains(field) && !one[field].is_null()) named[field] = one[field];
    }
    const std::string verb = choose_.of({"approve", "reject", "withdraw"});
    call(wallet, TestService::request_by(verb == "withdraw" ? "enterer" : "approver",
                                         "POST /v1/approvals/" + verb,
                                         json{{"requests", json::array({named})}}.dump()));
  }

  void read(TestService& wallet) {
    get(wallet,
        choose_.of({"/v1/loans", "/v1/ageing", "/v1/journal", "/v1/statement", "/v1/lines",
                    "/v1/paybacks", "/v1/history", "/v1/balances", "/v1/requests/pending",
                    "/v1/loans/" + id(), upload_, upload_ + "/result", upload_ + "/setbacks"}));
  }

  json get(TestService& wallet, const std::string& path) {
    return call(wallet, TestService::request_by("almighty", "GET " + path));
  }

  void post(TestService& wallet, const std::string& path, const std::string& body) {
    auto request =
        TestService::request_by(choose_.one_in(8) ? "both" : "enterer", "POST " + path, body);
    if (repeats_call_id_) request.headers.emplace_back(kCallHeader, "call");
    call(wallet, std::move(request));
  }

  // Gives the answer if it is an object.
  static json call(TestService& wallet, net::HttpRequest request) {
    const auto response = wallet.begin(std::move(request));
    PLEDGER_CHECK(
        wallet.loop.run_until([&] { return response->is_whole || response->is_over; }, 61s));
    PLEDGER_CHECK(response->status != 0 && response->status != 500);
    if (response->status >= 400) PLEDGER_CHECK(error_statuses().contains(response->code()));
    const json answer = json::parse(response->text, nullptr, false);
    return answer.is_object() ? answer : json::object();
  }

  static const consortium::TestGenesis& genesis() {
    const testing::SeededRandom seeded(1);
    static const consortium::TestGenesis kGenesis = consortium::TestLedger().genesis();
    return kGenesis;
  }

  Choices choose_;
  const bool repeats_call_id_ = choose_.one_in(2);
  std::map<std::string, json> amounts_;  // The first for each reference.
  const consortium::TestGenesis& genesis_ = genesis();
  const testing::SeededRandom seeded_{2};
  TestService bank_{consortium::kAlder, genesis_};
  TestService firm_{consortium::kMill, bank_};
  std::array<std::optional<TestService>, 2> copies_;
  std::vector<std::string> ids_;
  std::string upload_ = "/v1/imports/none";
};

}  // namespace
}  // namespace pledger::service

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  pledger::service::Business({data, size}).run();
  return 0;
}
