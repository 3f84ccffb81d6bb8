#include "stand_in_feed.h"

#include "crypto/random.h"
#include "fanout/seal_replies.h"
#include "protocol/feed_signature.h"
#include "store/filler.h"

namespace pledger::net_bench {
namespace {

// A relay without a cache draws every reader's bytes from here, and must not be held back.
constexpr double kLinkBytesPerS = 4e9;
constexpr unsigned kThreadsOfEach = 3;

}  // namespace

StandInFeed::StandInFeed(uint32_t validators, size_t scan_bytes)
    : rows_(scan_bytes / ledger::row_size<ledger::ScanRow>(store::kFillerFormat)),
      pacer_(loop_, {.link_bytes_per_s = kLinkBytesPerS}) {
  for (uint32_t id = 0; id < validators; ++id) {
    Validator& validator = validators_.emplace_back();
    validator.recent.emplace(loop_, fanout::RecentSeals::Options{kMostSeals, 64 << 20}, pacer_,
                             [](const protocol::FeedRange&, fanout::Reader reader) {
                               reader.respond(fanout::ask_another("no archive is kept"));
                             });
    validator.recent->set_state(fanout::RecentSeals::State::live);

    const net::Identity authority = net::make_authority("validator");
    ledger::ValidatorInfo& info = charter_.validators.emplace_back();
    info.name = info.operator_name = std::to_string(id);
    info.signer = validator.signer.key();
    info.envelope.bytes[0] = static_cast<uint8_t>(id);
    info.authority_pem = authority.certificate_pem;
    const net::Tls tls = net::Tls::make({net::issue(authority, {.name = "v"}).value()}).value();
    validator.server =
        net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = tls, .threads = kThreadsOfEach},
                              std::bind_front(&StandInFeed::handle, this, std::ref(validator)))
            .value();
  }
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
  store::Filler filler = store::make_filler(ledger::id_of(charter_), number, rows_);
  for (const ledger::ScanRow& row : filler.seal.scan.rows) tree_.append(row.leaf);
  store::link_filler(filler.seal, head_, tree_);
  head_ = filler.seal.header;
  ledger::write_header(head_, filler.files);
  const Bytes& scan = filler.files[index_of(ledger::Part::scan)];
  protocol::append_feed_file(published_.at(number).body, scan);
  loop_.call([&] {
    published_[number].at = loop_.now();
    last_ = number;
    for (uint32_t id = 0; id < validators_.size(); ++id) {
      validators_[id].recent->add(number, scan, filler.files[index_of(ledger::Part::detail)],
                                  protocol::sign_feed(id, validators_[id].signer, head_));
    }
  });
}

void StandInFeed::handle(Validator& validator, const net::HttpRequest& request,
                         const net::Responder& responder) {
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
