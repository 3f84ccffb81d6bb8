#include "relay/calls.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "fanout/known_updates.h"
#include "protocol/pace.h"
#include "protocol/routes.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 10s;
constexpr Duration kProbeGap = 250ms;
constexpr Duration kProbeSlack = 200ms;  // Beyond the usual round trip.
constexpr Duration kLongSilence = 2s;

net::HttpReply unreachable() {
  return net::error_reply(503, "unreachable", "this relay does not reach that validator");
}

net::HttpReply reply_of(net::HttpResponse response) {
  net::HttpReply reply{response.status, {}, {net::share(std::move(response.body))}};
  for (const char* name : {"Content-Type", protocol::kFaultHeader, protocol::kPaceHeader}) {
    if (const auto value = net::find_header(response.headers, name))
      reply.headers.emplace_back(name, *value);
  }
  return reply;
}

std::optional<ledger::SealNumber> seal_named_in(const net::HttpResponse& response) {
  const std::string text(as_text(response.body));
  ledger::SealNumber seal = 0;
  return absl::SimpleAtoi(text, &seal) ? std::optional(seal) : std::nullopt;
}

}  // namespace

Calls::Calls(Loop& loop, Upstream& upstream, Roster& roster, bool reports)
    : loop_(loop), upstream_(upstream), roster_(roster), reports_(reports) {
  loop_.post(lifetime_.guard([this] { keep_probing(); }));
}

void Calls::pass_on(uint32_t validator, Bytes envelope, Callback<net::HttpReply> respond) {
  const ledger::SharedSet validators = roster_.validators();
  if (!validators->is_member(validator)) {
    return respond(net::error_reply(404, "not_found", "this relay knows no such validator"));
  }
  const auto id = static_cast<ValidatorId>(validator);
  if (watches_[id].standing.is_lost) return respond(unreachable());
  const net::HttpRequest request = fanout::with_known_updates(
      {"POST", protocol::call_path(id), {}, std::move(envelope)}, *validators);
  upstream_.request(validators, id, request, kCallTimeout,
                    lifetime_.guard([this, id, respond = std::move(respond)](
                                        Result<net::HttpResponse> response) mutable {
                      if (response) watches_[id].heard_at = loop_.now();
                      respond(response ? reply_of(std::move(*response)) : unreachable());
                    }),
                    nullptr);
}

void Calls::keep_probing() {
  const ledger::SharedSet validators = roster_.validators();
  const net::HttpRequest probe =
      fanout::with_known_updates({.target = protocol::kNewestSealPath}, *validators);
  const Instant now = loop_.now();
  for (const ValidatorId id : validators->members()) {
    if (watches_[id].probed_at) continue;
    watches_[id].probed_at = now;
    upstream_.request(validators, id, probe, kLongSilence,
                      lifetime_.guard(std::bind_front(&Calls::on_probed, this, id)), nullptr);
  }
  loop_.after(kProbeGap, lifetime_.guard([this] { keep_probing(); }));
}

void Calls::on_probed(ValidatorId id, const Result<net::HttpResponse>& response) {
  const Instant now = loop_.now();
  Watch& watch = watches_[id];
  const Instant probed_at = *std::exchange(watch.probed_at, std::nullopt);
  if (!response) {
    const bool is_only_slow = response.error().code == "timeout" && watch.heard_at > probed_at;
    if (!is_only_slow) lose(id, response.error().message);
    return;
  }
  watch.heard_at = now;
  if (reports_ && watch.standing.is_lost) spdlog::info("validator {} is back", id);
  // A quick probe proves that a validator is near. A slow one may have met a busy moment.
  const Duration took = now - probed_at;
  watch.standing = {
      .is_ready = response->status == 200,
      .round_trip = std::min(took, 2 * watch.standing.round_trip.value_or(took) + 1ms),
      .newest_seal = seal_named_in(*response)};
  if (reports_) roster_.set_standing(id, watch.standing, now);
  if (probed_at > newest_answered_probe_at_) lose_those_overtaken(probed_at);
}

// The answer to a later probe shows that the delay is not this relay's own.
void Calls::lose_those_overtaken(Instant answered_probe_at) {
  newest_answered_probe_at_ = answered_probe_at;
  for (const auto& [id, watch] : watches_) {
    if (!watch.probed_at || watch.heard_at > *watch.probed_at) continue;
    const Roster::Standing& standing = watch.standing;
    if (!standing.is_lost && standing.round_trip &&
        answered_probe_at > *watch.probed_at + *standing.round_trip + kProbeSlack) {
      lose(id, "it is silent while others answer");
    }
  }
}

// A connection that outlived an outage would stall until its next retransmission, which can come as
// long after the outage as that lasted. So each failed probe starts a new one.
void Calls::lose(ValidatorId id, std::string_view reason) {
  Roster::Standing& standing = watches_[id].standing;
  if (reports_ && !standing.is_lost) spdlog::warn("validator {} is lost: {}", id, reason);
  standing = {.is_lost = true, .round_trip = standing.round_trip};
  if (reports_) roster_.set_standing(id, standing, loop_.now());
  upstream_.hang_up(id);
}

}  // namespace pledger::relay
