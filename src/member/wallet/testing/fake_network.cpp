#include "wallet/testing/fake_network.h"

#include "ledger/sample_recovery.h"
#include "ledger/seal_file.h"
#include "protocol/envelope.h"
#include "protocol/feed_signature.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

constexpr size_t kPacketBytes = 16 << 10;
constexpr int kBadGateway = 502;
constexpr Duration kSealInterval = 250ms;
constexpr Duration kLookInterval = 5ms;

}  // namespace

FakeNetwork::FakeNetwork(testing::VirtualLoop& loop, consortium::TestLedger& ledger,
                         uint32_t validator_count, uint32_t relay_count)
    : validators(validator_count), relays(relay_count), loop_(loop), ledger_(ledger) {
  ledger::Charter charter;
  while (keys_.size() < validator_count) {
    charter.validators.push_back(
        {.signer = signers_.emplace_back(crypto::random_key()).key(),
         .envelope = crypto::exchange_key(keys_.emplace_back(crypto::random_key()))});
  }
  set_ = ledger::ValidatorSet::of_founders(charter);
  directory_ = std::make_shared<Client::Validators>(ledger.id(), set_);
  keep_sealing();
}

void FakeNetwork::keep_sealing() {
  loop_.after(kSealInterval, [this] {
    ledger_.set_time(loop_.unix_time_ms() - (error_of_wallets_clocks / 1ms));
    ledger_.seal(wanted_seal_ == ledger_.seals().size() + 1);
    keep_sealing();
  });
}

FakeNetwork::Pending FakeNetwork::expect(Duration timeout, Callback<Response> done) {
  auto pending = std::make_shared<Callback<Response>>(std::move(done));
  respond(pending, timeout, {});
  return pending;
}

void FakeNetwork::respond(const Pending& pending, Duration delay, Response response) {
  loop_.after(delay, [pending, response = std::move(response)]() mutable {
    if (*pending) std::exchange(*pending, nullptr)(std::move(response));
  });
}

void FakeNetwork::post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
                       Callback<Response> done) {
  const auto opened = protocol::open_call(ledger_.id(), keys_.at(validator), envelope).value();
  const auto* fetch = std::get_if<protocol::Fetch>(&opened.call.value());
  const size_t bytes = envelope.size();
  fetch != nullptr ? fetches.push_back({loop_.now(), bytes, validator, *fetch, route})
                   : called.push_back(validator);
  const Pending pending = expect(timeout, std::move(done));
  ++relays.at(route).calls;
  const Validator& to = validators.at(validator);
  const Relay& relay = relays.at(route);
  if (relay.refuses) return respond(pending, 2 * one_way, {});
  if (relay.is_cut_off)
    return respond(pending, 2 * one_way + relay.extra_delay, {Response::kUnreachable});
  if (relay.silent || relay.drops_calls || to.health == Health::silent) return;
  if (to.health == Health::refusing || relay.passes_only_to.value_or(validator) != validator) {
    return respond(pending, 2 * one_way + relay.extra_delay, {kBadGateway});
  }
  const Duration delay = one_way + delay_at(relay) + to.extra_delay;
  loop_.after(delay, [=, this, is_fetch = fetch != nullptr] {
    is_fetch ? take_fetch(validator, opened, loop_.now() + protocol::kLongestPathHold, pending)
             : take_call(validator, bytes, opened, pending);
  });
}

void FakeNetwork::take_fetch(uint32_t validator, const protocol::OpenedCall& opened,
                             Instant hold_until, const Pending& pending) {
  const auto& call = std::get<protocol::Fetch>(*opened.call);
  const bool is_for_path = call.kind == protocol::Fetch::Kind::path;
  if (is_for_path && call.position >= ledger_.seals().back().header.end &&
      loop_.now() < hold_until) {
    return loop_.after(kLookInterval,
                       [=, this] { take_fetch(validator, opened, hold_until, pending); });
  }
  protocol::Fetched fetched = light_server_->fetch(call, served_from);
  if (const auto& lie = validators[validator].lie_in_fetch) lie(fetched);
  respond(pending, one_way + (is_for_path ? Duration{} : protocol::kRowReplyDelay),
          {Response::kOk, protocol::encrypt_fetched(opened.reply_key, call.kind, fetched)});
}

// It is left to time out unless there is a recovery to tell of.
void FakeNetwork::get_updates(uint32_t source, uint64_t first, Duration timeout,
                              Callback<Response> done) {
  const Pending pending = expect(timeout, std::move(done));
  if (set_->version() == 0 || relays.at(source).refuses || relays.at(source).silent) return;
  respond(pending, 2 * one_way, {Response::kOk, ledger::encode_updates(set_->updates_from(first))});
}

void FakeNetwork::recover(ledger::SealNumber kept) {
  // If the ledger has been taken back to its first epoch, the act passes over the later ones.
  const ledger::Epoch epoch = set_->epoch() + 1;
  if (ledger::epoch_start_of(ledger_.fields()).epoch == 0) set_ = set_->as_of(0);
  ledger::SignedUpdate link = ledger::sample::recovery(
      *set_, signers_, ledger_.seals().at(kept - 1).header, set_->voters());
  ledger::Recovery& terms = link.recovery->terms;
  terms.epoch = epoch;
  terms.first_position = ledger::first_position_after(terms.kept.end, 0, epoch - set_->epoch());
  ledger_.go_back_to(kept);  // The lost seals may have changed who the banks are.
  terms.governors = ledger::governor_keys(ledger_.fields());
  terms.certificate.seal.governors = ledger::governors_hash(terms.governors);
  for (auto& [signer, signature] : terms.certificate.signatures) {
    signature = signers_[signer].sign(hash_of(set_->ledger(), terms.certificate.seal));
  }
  ledger_.recover(*set_, link);
  set_ = advanced(set_, std::array{link});
  files_.clear();
  light_server_.emplace(ledger_.seals());
  certificates_.clear();
  wanted_seal_ = 0;
}

void FakeNetwork::ping(uint32_t route, Duration timeout, Callback<Response> done) {
  const Pending pending = expect(timeout, std::move(done));
  const Relay& relay = relays.at(route);
  if (relay.refuses) return respond(pending, 2 * one_way, {});
  const int status = relay.says_it_is_cut_off ? Response::kUnreachable : Response::kOk;
  if (!relay.silent) respond(pending, one_way + delay_at(relay), {status});
}

Duration FakeNetwork::delay_at(const Relay& relay) const {
  return std::max(relay.connected_at - loop_.now(), Duration{}) + relay.extra_delay;
}

void FakeNetwork::take_call(uint32_t validator, size_t bytes, const protocol::OpenedCall& opened,
                            const Pending& pending) {
  envelopes.push_back({loop_.now(), bytes, opened.call.value()});
  const Duration queue = std::max(verifier_free_at_ - loop_.now(), Duration{});
  const bool is_full =
      queue > longest_queue && std::holds_alternative<ledger::Record>(*opened.call);
  const Health health = is_full ? Health::busy : validators[validator].health;
  protocol::Reply reply = answer(health, opened.call);
  pace_.on_call(loop_.now(), {queue > 0s ? 1.0 : 0.0, queue});
  if (reply.answer == Answer::judged) pace_.on_judged();
  if (reply.answer == Answer::busy) pace_.on_refused();
  reply.seal = ledger_.seals().size();
  reply.seal_hash = ledger::hash_of(ledger_.seals().back().header);
  reply.state_seal = ledger::state_seal_of(ledger_.fields());
  if (validators[validator].lie) validators[validator].lie(reply);
  if (health == Health::losing_replies && reply.answer == Answer::judged) return;
  const Duration wait = queue + verifying_time + commit_time + validators[validator].extra_hold;
  reply.usual_wait_us = wait.count();
  if (reply.answer == Answer::judged) {
    verifier_free_at_ = loop_.now() + queue + verifying_time;
    reply.held_us = wait.count();
  }
  if (reply.answer == Answer::confirmed) reply.held_us = confirm_time.count();
  // As a real validator does, it gives the pace as of its reply.
  loop_.after(Duration(reply.held_us), [=, this, key = opened.reply_key] {
    const Duration pace = validators[validator].false_pace.value_or(pace_.pace());
    respond(pending, one_way,
            {.status = Response::kOk,
             .body = protocol::encrypt_reply(key, reply),
             .pace = pace > 0s ? protocol::encrypt_pace(key, pace) : "",
             .links_full =
                 validators[validator].are_links_full ? protocol::encrypt_links_full(key) : ""});
  });
}

protocol::Reply FakeNetwork::answer(Health health, const Result<protocol::Call>& call) {
  if (health == Health::unavailable) return {Answer::unavailable};
  if (health == Health::busy) return {Answer::busy};
  if (const auto* confirm = std::get_if<protocol::Confirm>(&call.value());
      health == Health::short_of_room &&
      (confirm == nullptr || confirm->wanted_seal == protocol::kConfirmWithRoom.wanted_seal)) {
    return {Answer::busy};
  }
  committed_ = std::max(committed_, ledger_.seals().back().header.end);
  const auto* record = std::get_if<ledger::Record>(&call.value());
  if (record == nullptr) {
    const ledger::SealNumber wanted = std::get<protocol::Confirm>(*call).wanted_seal;
    if (wanted == ledger_.seals().size() + 1) wanted_seal_ = wanted;
    return {Answer::confirmed, {.position = committed_}};
  }
  const auto receipt = ledger_.submit(*record);
  if (!receipt) return {Answer::invalid};
  if (receipt->verdict == ledger::Verdict::committed) {
    committed_ = std::max(committed_, receipt->position + 1);
  }
  return {Answer::judged, *receipt};
}

void FakeNetwork::get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
                      const net::SharedControl& control, Callback<Response> done) {
  fetched.push_back(range);
  ++relays.at(source).feed_requests;
  const protocol::FeedRange files{range.first, range.count, range.part};
  most_open_for_a_seal = std::max(most_open_for_a_seal, ++open_requests_[files]);
  const auto close = [this, files, is_open = std::make_shared<bool>(true)] {
    if (std::exchange(*is_open, false)) --open_requests_[files];
  };
  const Pending pending =
      expect(timeout, [close, done = std::move(done)](Response response) mutable {
        close();
        done(std::move(response));
      });
  control->on_cancel = lifetime_.guard([this, close, pending] {
    close();
    if (*pending) loop_.post(std::bind_front(std::exchange(*pending, nullptr), Response{}));
  });
  serve(source, range, loop_.now() + std::chrono::milliseconds(protocol::kFeedHoldMs), pending,
        control);
}

void FakeNetwork::serve(uint32_t source, const protocol::FeedRange& range, Instant hold_until,
                        const Pending& pending, const net::SharedControl& control) {
  const Relay& relay = relays.at(source);
  if (relay.silent || !*pending) return;
  if (relay.refuses) return respond(pending, 2 * one_way, {});
  if (relay.limits_feed) {
    return respond(pending, std::chrono::milliseconds(250), {Response::kTooManyCalls});
  }
  const ledger::SealNumber last = relay.stuck_at.value_or(ledger_.seals().size());
  if (range.first > last) {
    if (loop_.now() >= hold_until)
      return respond(pending, 2 * one_way,
                     {.status = Response::kNotYet, .pace = protocol::write_pace(relay.pace)});
    return loop_.after(kLookInterval,
                       [=, this] { serve(source, range, hold_until, pending, control); });
  }
  Response response =
      range.is_summary ? summary_reply(relay, range, last) : files_reply(relay, range, last);
  response.pace = protocol::write_pace(relay.pace);
  const Bytes& body = response.body;
  const ledger::SealNumber end = std::min(range.first + range.count, last + 1);
  feed_bytes += body.size();
  const Duration queued = std::max(link_free_at_ - loop_.now(), Duration{});
  if (relay.stops_midway) {
    control->received_bytes = 1;
    return;
  }
  const Duration delay =
      relay.feed_delay + static_cast<int64_t>(end - range.first) * relay.time_for_each_seal;
  for (size_t sent = 1; sent < body.size(); sent += kPacketBytes) {
    loop_.after(queued + delay + static_cast<int64_t>(sent) * time_for_each_feed_byte,
                [control, sent] { control->received_bytes = sent; });
  }
  link_free_at_ = loop_.now() + queued + std::ssize(body) * time_for_each_feed_byte;
  respond(pending, link_free_at_ - loop_.now() + 2 * one_way + delay, std::move(response));
}

Response FakeNetwork::files_reply(const Relay& relay, const protocol::FeedRange& range,
                                  ledger::SealNumber last) {
  Bytes body;
  ledger::SealHeader signed_header;
  std::optional<std::pair<ledger::SealNumber, ledger::SealHeader>> certified;
  const ledger::SealNumber end = std::min(range.first + range.count, last + 1);
  for (auto seal = range.first; seal < end && body.size() < max_reply_bytes; ++seal) {
    Bytes content = file(seal, range.part);
    if (relay.tamper) relay.tamper(seal, range.part, content);
    if (range.is_header_only) {
      const ledger::Format format = ledger_.seals().at(seal - 1).header.format;
      content.resize(std::min(content.size(), ledger::preamble_size(format, ledger::Part::scan)));
    }
    protocol::append_feed_file(body, content);
    signed_header = ledger_.seals().at(seal - 1).header;
    if (relay.helpers > 0) signed_header = ledger::read_header(content).value_or(signed_header);
    if (seal == last || keeps_certificate(seal)) certified = {seal, signed_header};
  }
  if (range.with_certificate) {
    const bool has_one = certified && !relay.drops_certificates;
    protocol::append_feed_file(
        body, has_one ? certificate(relay, certified->first, certified->second) : Bytes());
  }
  return {Response::kOk, std::move(body), protocol::sign_feed(0, signers_.front(), signed_header)};
}

Response FakeNetwork::summary_reply(const Relay& relay, const protocol::FeedRange& range,
                                    ledger::SealNumber last) {
  const ledger::SealNumber most = std::min(range.first + range.count - 1, last);
  ledger::SealNumber certified = most;
  while (certified >= range.first && certified != last && !keeps_certificate(certified))
    --certified;
  const bool has_certificate = certified >= range.first;
  ledger::Summary summary = light_server_->summary(range.first, has_certificate ? certified : most);
  if (summary.cover.begin < served_from || range.first < summaries_from) return {kBadGateway};
  ledger::SealHeader signed_header = summary.header;
  if (relay.tamper_with_summary) relay.tamper_with_summary(summary);
  if (relay.helpers > 0) signed_header = summary.header;
  Bytes body;
  protocol::append_feed_file(body, encode_summary(summary));
  protocol::append_feed_file(body, has_certificate && !relay.drops_certificates
                                       ? certificate(relay, certified, signed_header)
                                       : Bytes());
  return {Response::kOk, std::move(body), protocol::sign_feed(0, signers_.front(), signed_header)};
}

Bytes FakeNetwork::certificate(const Relay& relay, ledger::SealNumber seal,
                               const ledger::SealHeader& shown) {
  auto [kept, is_new] = certificates_.try_emplace(seal);
  if (is_new) {
    kept->second =
        ledger::sample::certificate(*set_, signers_, ledger_.seals().at(seal - 1).header);
    kept->second.signatures.resize(set_->voters().size() / 2 + 1);
  }
  ledger::Certificate given = kept->second;
  given.seal.hash = ledger::hash_of(shown);
  for (auto& [signer, signature] : given.signatures) {
    if (signer < relay.helpers)
      signature = signers_[signer].sign(hash_of(set_->ledger(), given.seal));
  }
  return encode_certificate(given);
}

const Bytes& FakeNetwork::file(ledger::SealNumber seal, ledger::Part part) {
  while (files_.size() < seal) {
    ledger::Seal copy = ledger_.seals().at(files_.size());
    files_.push_back(ledger::encode_seal(copy));
  }
  return files_[seal - 1][index_of(part)];
}

}  // namespace pledger::wallet
