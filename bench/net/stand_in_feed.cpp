#include "stand_in_feed.h"

#include <ranges>

#include "crypto/random.h"
#include "fanout/seal_replies.h"
#include "ledger/sample_recovery.h"
#include "ledger/summary.h"
#include "protocol/envelope.h"
#include "protocol/feed_signature.h"

namespace pledger::net_bench {
namespace {

// A relay without a cache draws every reader's bytes from here, and must not be held back.
constexpr double kLinkBytesPerS = 4e9;
constexpr Duration kCommitTime = std::chrono::milliseconds(20);
constexpr ledger::Position kLedgersEnd = 1 << 25;

}  // namespace

StandInFeed::StandInFeed(uint32_t validators, size_t rows_in_seal, ledger::Format format)
    : rows_(rows_in_seal), format_(format), pacer_(loop_, {.link_bytes_per_s = kLinkBytesPerS}) {
  for (uint32_t id = 0; id < validators; ++id) {
    Validator& validator = validators_.emplace_back();
    validator.recent.emplace(loop_,
                             fanout::RecentSeals::Options{kMostSeals, (512 << 20) / validators},
                             pacer_, [](const protocol::FeedRange&, fanout::Reader reader) {
                               reader.respond(fanout::ask_another("no archive is kept"));
                             });
    validator.recent->set_state(fanout::RecentSeals::State::live);

    const net::Identity authority = net::make_authority("validator");
    ledger::ValidatorInfo& info = charter_.validators.emplace_back();
    info.name = info.operator_name = std::to_string(id);
    info.signer = validator.signer.key();
    info.envelope = crypto::exchange_key(validator.envelope);
    info.authority_pem = authority.certificate_pem;
    const net::Tls tls = net::Tls::make({net::issue(authority, {.name = "v"}).value()}).value();
    validator.server =
        net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = tls},
                              std::bind_front(&StandInFeed::handle, this, std::ref(validator)))
            .value();
  }
  ledger_ = ledger::id_of(charter_);
}

StandInFeed::~StandInFeed() {
  for (Validator& validator : validators_) validator.server.reset();
  loop_.stop();
}

std::vector<net::Address> StandInFeed::addresses() const {
  std::vector<net::Address> all;
  all.reserve(validators_.size());
  for (const Validator& one : validators_) all.push_back({"127.0.0.1", one.server->port()});
  return all;
}

void StandInFeed::close_seal() {
  const ledger::SealNumber number = last_ + 1;
  ledger::Seal seal{{.number = number, .previous = hash_of(head_), .format = format_}};
  while (seal.scan.rows.size() < rows_) {
    seal.scan.rows.push_back({.leaf = sibling_of(tree_.size), .format = format_});
    tree_.append(seal.scan.rows.back().leaf);
  }
  seal.detail.rows.resize(rows_);
  seal.header.end = tree_.size;
  seal.header.root = tree_.root();
  const ledger::SealFiles files = ledger::encode_seal(seal);
  const ledger::Position end_before = std::exchange(head_, seal.header).end;
  const Bytes certificate = encode_certificate(
      ledger::sample::certificate(*ledger::ValidatorSet::of_founders(charter_),
                                  std::views::transform(validators_, &Validator::signer), head_));

  const Bytes& scan = files[index_of(ledger::Part::scan)];
  Published& published = published_.at(number);
  protocol::append_feed_file(published.scan, scan);
  if (format_ >= ledger::Format::v3) {
    const auto rows = read_packed_scan(head_, scan, nullptr);
    published.summary =
        encode(encode_summary(summary_of(head_, rows.value(), end_before)), certificate);
  }
  published.at = loop_.now();
  last_ = number;
  for (uint32_t id = 0; id < validators_.size(); ++id) {
    loop_.call([&, signature = protocol::sign_feed(id, validators_[id].signer, head_)] {
      validators_[id].recent->add(number, scan, files[index_of(ledger::Part::detail)], signature,
                                  certificate);
    });
  }
}

ledger::TreeHash StandInFeed::sibling_of(ledger::Position position) {
  return crypto::hash<ledger::TreeHash>("bench.sibling", position);
}

void StandInFeed::answer_call(const Validator& validator, ByteView envelope,
                              const net::Responder& responder) {
  const auto [call, key] = protocol::open_call(ledger_, validator.envelope, envelope).value();
  Duration hold = kCommitTime;
  Bytes reply;
  if (const auto* fetch = std::get_if<protocol::Fetch>(&call.value())) {
    reply = encrypt_fetched(key, fetch->kind, {0, kLedgersEnd, {sibling_of(fetch->position)}});
    hold = fetch->kind == protocol::Fetch::Kind::row
               ? protocol::kRowReplyDelay
               : kSealGap - loop_.now().time_since_epoch() % kSealGap;
  } else if (const auto* record = std::get_if<ledger::Record>(&*call)) {
    const ledger::Position position = std::get<ledger::Transaction>(*record).statement.anchor.seal;
    reply = protocol::encrypt_reply(
        key, {protocol::Answer::judged, {ledger::Verdict::committed, position}});
  } else {
    reply = protocol::encrypt_reply(key, {.answer = protocol::Answer::confirmed, .seal = last_});
  }
  loop_.post([this, hold, responder, body = net::share(std::move(reply))] {
    loop_.after(hold, [responder, body] { responder.send({200, {}, {body}}); });
  });
}

void StandInFeed::handle(Validator& validator, const net::HttpRequest& request,
                         const net::Responder& responder) {
  if (request.method == "POST") return answer_call(validator, request.body, responder);
  if (request.path() == protocol::kNewestSealPath)
    return responder.send(net::make_reply(200, "text/plain", std::to_string(last_)));
  const auto range = protocol::parse_feed_path(request.path());
  if (!range) return responder.send({});  // It is ready, and the validators have not changed.
  loop_.post([&validator, range = *range, responder] {
    validator.recent->get(
        range, {[responder](net::HttpReply reply) { responder.send(std::move(reply)); }});
  });
}

}  // namespace pledger::net_bench
