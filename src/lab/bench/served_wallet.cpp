#include "bench/served_wallet.h"

#include "base/files.h"
#include "service/client/api_client.h"
#include "service/folder/folder.h"

namespace pledger::bench {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr Duration kTimeout = 40s;  // Longer than the wait that a call asks for.
constexpr Duration kPause = 100ms;
constexpr Duration kBetweenCalls = 5ms;
// The wallet enters so many in one step, so calls keep their order.
constexpr size_t kMostInACall = 100;
constexpr unsigned kAnswered = 200;

bool is_final(unsigned status, const Result<json>& answer) {
  return answer ? status == kAnswered : !service::is_passing(answer.error());
}

Result<Outcome> outcome_of(const Result<json>& answer) {
  if (answer) return answer->at("status") == "committed" ? Outcome::committed : Outcome::refused;
  if (answer.error().code == "conflict") return Outcome::conflict;
  return fail(answer.error());
}

Result<Closing> closing_of(const json& balances) {
  const auto limit = notes::parse_amount(balances.at("limit").get<std::string>());
  PLEDGER_TRY(limit);
  const auto drawn = notes::parse_amount(balances.at("drawn").get<std::string>());
  PLEDGER_TRY(drawn);
  return Closing{*limit, *drawn};
}

}  // namespace

Result<std::unique_ptr<ServedWallet>> ServedWallet::open(net::EventLoop& loop,
                                                         const std::filesystem::path& login_file,
                                                         SharedClient to_host) {
  const auto login = config::load<service::Login>(login_file);
  PLEDGER_TRY(login);
  if (to_host) return std::make_unique<ServedWallet>(loop, *login, std::move(to_host), true);
  return tls_of(*login).map([&](const net::Tls& tls) {
    const auto client = std::make_shared<service::FailoverClient>(
        loop, *login, net::HttpClientOptions{.tls = tls, .http2 = true});
    return std::make_unique<ServedWallet>(loop, *login, client, false);
  });
}

// The machines are called by their own addresses, which the certificate does not name.
Result<ServedWallet::SharedClient> ServedWallet::connect_to_host(net::EventLoop& loop,
                                                                 const cluster::Layout& layout) {
  const std::vector<net::Address>& machines = layout.addresses().hosts;
  const service::Login login{.wallet = machines.front(),
                             .others = {machines.begin() + 1, machines.end()}};
  return read_text_file(layout.folder_of({cluster::Kind::host, 0}) / service::kAuthorityFile)
      .and_then([](const std::string& root) {
        return net::Tls::make({.roots_pem = {root}, .any_host = true});
      })
      .map([&](const net::Tls& tls) {
        return std::make_shared<service::FailoverClient>(
            loop, login, net::HttpClientOptions{.tls = tls, .http2 = true});
      });
}

void ServedWallet::enter(const Request& request, const std::string& counterparty,
                         Callback<Result<Outcome>> done) {
  json order{{"operation", pool::to_string(request.operation)},
             {"ref", request.ref},
             {"amount", to_string(request.amount)}};
  if (!counterparty.empty()) order["counterparty"] = counterparty;
  if (name_at_host_.empty()) return queue({std::move(order), std::move(done)});
  call({.method = "POST",
        .target = "/v1/requests?wait=30",
        .headers = {{"Content-Type", "application/json"}},
        .body = to_bytes(as_bytes(order.dump()))},
       [done = std::move(done)](const Result<json>& answer) mutable { done(outcome_of(answer)); });
}

void ServedWallet::queue(Entry entry) {
  gathered_.push_back(std::move(entry));
  if (!std::exchange(will_send_, true)) loop_.post([this] { send_gathered(); });
}

void ServedWallet::send_gathered() {
  will_send_ = !gathered_.empty();
  if (!will_send_) return;
  loop_.after(kBetweenCalls, [this] { send_gathered(); });
  const auto bundle = std::make_shared<Bundle>();
  json body;
  for (; !gathered_.empty() && bundle->entries.size() < kMostInACall; gathered_.pop_front()) {
    body["requests"].push_back(bundle->entries.emplace_back(std::move(gathered_.front())).order);
  }
  const auto control = std::make_shared<net::RequestControl>();
  control->on_growth = [bundle](unsigned status, ByteView so_far) {
    if (status == kAnswered) read_answers(*bundle, as_text(so_far));
  };
  const auto on_end = [this, bundle](const Result<net::HttpResponse>& response) {
    const Result<json> whole = response && response->status == kAnswered
                                   ? Result<json>()
                                   : response.and_then(service::read_response);
    loop_.after(kPause, [this, bundle, whole] {
      for (Entry& entry : bundle->entries) {
        auto done = std::exchange(entry.done, nullptr);
        if (!done) continue;
        whole || service::is_passing(whole.error()) ? queue({entry.order, std::move(done)})
                                                    : done(fail(whole.error()));
      }
    });
  };
  client_->request(
      {.method = "POST",
       .target = "/v1/requests/many?wait=30",
       .headers = {{"Content-Type", "application/json"}, {"Authorization", "Bearer " + token_}},
       .body = to_bytes(as_bytes(body.dump()))},
      kTimeout, on_end, control);
}

void ServedWallet::read_answers(Bundle& bundle, std::string_view text) {
  size_t& start = bundle.read_bytes;
  for (size_t end = 0; (end = text.find('\n', start)) != std::string_view::npos; start = end + 1) {
    const json line = json::parse(text.substr(start, end - start));
    const unsigned status = line.at("status");
    const json& body = line.at("body");
    Result<json> answer = body;
    if (body.contains("error"))
      answer = fail(Error{body["error"].at("code"), body["error"].at("message")});
    auto& done = bundle.entries.at(line.at("index")).done;
    if (done && is_final(status, answer)) std::exchange(done, nullptr)(outcome_of(answer));
  }
}

void ServedWallet::read_closing(Callback<Result<Closing>> done) {
  call({.target = "/v1/balances"},
       [this, done = std::move(done)](const Result<json>& answer) mutable {
         add_returns(answer.and_then(closing_of), Operation::return_release, "", std::move(done));
       });
}

// Returns of room first, and then those of cash, a page at a time.
void ServedWallet::add_returns(Result<Closing> closing, Operation operation,
                               const std::string& before, Callback<Result<Closing>> done) {
  if (!closing) return done(std::move(closing));
  const std::string target = service::with_query(
      "/v1/history",
      {{"operation", std::string(to_string(operation))}, {"limit", "1000"}, {"before", before}});
  call({.target = target}, [=, this, done = std::move(done)](const Result<json>& page) mutable {
    if (!page) return done(fail(page.error()));
    for (const json& entry : page->at("entries")) {
      const Amount amount = notes::parse_amount(entry.at("amount").get<std::string>()).value();
      closing->returned += change_for_receiver(operation, amount);
    }
    const json& next = page->at("next_before");
    if (!next.is_null()) return add_returns(closing, operation, next.dump(), std::move(done));
    if (operation == Operation::return_payment) return done(closing);
    add_returns(closing, Operation::return_payment, "", std::move(done));
  });
}

void ServedWallet::call(net::HttpRequest request, Callback<Result<json>> done) {
  net::HttpRequest signed_in = request;
  signed_in.headers.emplace_back("Authorization", "Bearer " + token_);
  if (!name_at_host_.empty()) signed_in.headers.emplace_back("Host", name_at_host_);
  auto on_response = [this, request = std::move(request),
                      done = std::move(done)](const Result<net::HttpResponse>& response) mutable {
    Result<json> answer = response.and_then(service::read_response);
    if (is_final(response ? response->status : 0, answer)) {
      return done(std::move(answer));
    }
    // Thousands of a host's members may be waiting to be read.
    const bool is_one_of_many = !name_at_host_.empty() && request.method == "GET";
    loop_.after(is_one_of_many ? 1s : kPause,
                [this, request = std::move(request), done = std::move(done)]() mutable {
                  call(std::move(request), std::move(done));
                });
  };
  client_->request(std::move(signed_in), kTimeout, std::move(on_response));
}

}  // namespace pledger::bench
