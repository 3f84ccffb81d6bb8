#include "service/client/failover.h"

#include "service/client/api_client.h"

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenProbes = 100ms;
// It doubles whenever all the members miss it, since the fault may then be a slow network.
constexpr Duration kFirstPatience = 500ms;
constexpr Duration kLongestPatience = 8s;
constexpr Duration kBetweenRounds = 250ms;
constexpr size_t kRounds = 5;
// The machine of a paused member still acknowledges what fits its buffers.
constexpr uint64_t kMoreThanACall = 2048;
constexpr unsigned kNotFound = 404;
constexpr unsigned kUnavailable = 503;

bool had_no_effect(const Result<net::HttpResponse>& response) {
  if (!response) return response.error().code == "unreachable";
  return response->status == kUnavailable && read_response(*response).error().code == "no_leader";
}

}  // namespace

FailoverClient::FailoverClient(net::EventLoop& loop, const Login& login,
                               net::HttpClientOptions options)
    : loop_(loop), patience_(kFirstPatience), alarm_(loop, [this] { probe(); }) {
  std::vector<net::Address> addresses = login.others;
  addresses.insert(addresses.begin(), login.wallet);
  for (const net::Address& address : addresses) {
    options.server = address;
    members_.push_back({net::HttpClient::open(loop, options),
                        net::HttpClient::open(loop, {.server = address, .tls = options.tls})});
  }
}

void FailoverClient::request(net::HttpRequest request, Duration timeout, net::HttpDone done,
                             net::SharedControl control, Try kind) {
  if (members_.size() == 1)
    return members_[0].calls->request(request, timeout, std::move(done), control);
  const bool is_only_try = kind == Try::only && request.method != "GET";
  calls_[waiting_.emplace_back(next_id_++)] = {std::move(request), timeout, std::move(done),
                                               std::move(control), is_only_try};
  send_waiting();
}

void FailoverClient::send_waiting() {
  if (!is_alive_) return probe();
  alarm_.ring_by(loop_.now() + kBetweenProbes);
  for (const uint64_t id : std::exchange(waiting_, {})) {
    Call& call = calls_.at(id);
    call.sent_to = current_;
    ++calls_sent_;
    members_[current_].calls->request(call.request, call.timeout,
                                      std::bind_front(&FailoverClient::on_response, this, id),
                                      call.control);
  }
}

void FailoverClient::on_response(uint64_t id, Result<net::HttpResponse> response) {
  auto node = calls_.extract(id);
  if (!node) return;
  Call& call = node.mapped();
  const bool has_failed = had_no_effect(response) || (!response && response.error().code != "busy");
  if (has_failed && call.sent_to) leave(*call.sent_to);
  const bool may_repeat = had_no_effect(response) || call.request.method == "GET";
  if (!has_failed || !may_repeat || ++call.tries >= kRounds * members_.size()) {
    return call.done(std::move(response));
  }
  call.sent_to.reset();
  // If no member has a leader, an election is the likely cause.
  const bool ends_round = call.tries % members_.size() == 0;
  loop_.after(ends_round ? kBetweenRounds : Duration{},
              lifetime_.guard([this, call = std::move(call)]() mutable {
                calls_[waiting_.emplace_back(next_id_++)] = std::move(call);
                send_waiting();
              }));
}

void FailoverClient::leave(size_t member) {
  if (member != current_) return;
  current_ = (current_ + 1) % members_.size();
  is_alive_ = false;
}

// The first probe of a member also connects, which takes three round trips. So it stays under way
// while the next member is tried, and whichever answers first gets the calls.
void FailoverClient::probe() {
  if (calls_.empty() || std::exchange(is_probing_, true)) return;
  const auto probe = std::make_shared<Probe>(current_, loop_.now(),
                                             members_[current_].calls->moved_bytes(), calls_sent_);
  members_[current_].probes->request({.target = "/groupz"},
                                     is_alive_ ? patience_ : kLongestPatience,
                                     std::bind_front(&FailoverClient::on_probed, this, probe));
  if (is_alive_) return;
  loop_.after(patience_, lifetime_.guard([this, probe] {
    on_probed(probe, fail("timeout", "no member of the wallet's group answers"));
  }));
}

void FailoverClient::on_probed(const std::shared_ptr<Probe>& probe,
                               const Result<net::HttpResponse>& response) {
  const size_t member = probe->member;
  if (std::exchange(probe->is_judged, true)) {
    if (is_alive_ || !response || response->status == kNotFound) return;
    current_ = member;
    is_alive_ = true;
    silent_in_a_row_ = 0;
    return send_waiting();
  }
  is_probing_ = false;
  // On a slow line, a probe waits in the same queue as an upload or a download.
  const uint64_t explained = kMoreThanACall * (1 + calls_sent_ - probe->calls_sent);
  const bool is_only_late = !response && response.error().code == "timeout" &&
                            members_[member].calls->moved_bytes() > probe->moved + explained;
  if (is_alive_ && (response || is_only_late))
    patience_ = std::clamp(2 * (loop_.now() - probe->sent_at), patience_, kLongestPatience);
  if (response && response->status == kNotFound && !is_alive_ &&
      silent_in_a_row_ < members_.size()) {
    on_silence(member, {"unreachable", "the wallet is not a member of its group"});
  } else if (response) {
    is_alive_ |= member == current_;
    silent_in_a_row_ = 0;
  } else if (!is_only_late) {
    on_silence(member, response.error());
  }
  send_waiting();
}

void FailoverClient::on_silence(size_t member, const Error& error) {
  leave(member);
  std::vector<uint64_t> lost;
  for (const auto& [id, call] : calls_) {
    if (call.sent_to == member) lost.push_back(id);
  }
  for (const uint64_t id : lost) {
    const auto give_up = [this, id] {
      on_response(id, fail("connection_lost",
                           "a member of the wallet's group stopped answering, so the call may or "
                           "may not have taken effect"));
    };
    const auto call = calls_.find(id);
    const bool is_patient = call != calls_.end() && call->second.is_only_try;
    is_patient ? loop_.after(kLongestPatience, lifetime_.guard(give_up)) : give_up();
  }
  if (++silent_in_a_row_ % members_.size() != 0) return;
  if (error.code == "timeout") patience_ = std::min(2 * patience_, kLongestPatience);
  if (silent_in_a_row_ < kRounds * members_.size()) return;
  silent_in_a_row_ = 0;
  const Error unsent = error.code == "timeout" ? Error{"unreachable", error.message} : error;
  for (const uint64_t id : std::exchange(waiting_, {}))
    calls_.extract(id).mapped().done(fail(unsent));
}

}  // namespace pledger::service
