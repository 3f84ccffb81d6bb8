// Stands in for a relay and its validators: it serves the feed over HTTPS, and answers Confirm.
#include <thread>

#include "base/files.h"
#include "ledger/sample_recovery.h"
#include "long_ledger.h"
#include "net/http_server.h"
#include "protocol/envelope.h"
#include "protocol/feed_signature.h"
#include "protocol/routes.h"

namespace pledger::wallet_bench {
namespace {

class FeedServer {
 public:
  FeedServer(const ledger::Charter& charter, const crypto::Key& key,
             std::vector<crypto::Signer> signers, size_t rows_per_seal)
      : id_(ledger::id_of(charter)),
        key_(key),
        set_(ledger::ValidatorSet::of_founders(charter)),
        signers_(std::move(signers)),
        ledger_(charter, rows_per_seal) {}

  LongLedger& ledger() { return ledger_; }

  void handle(const net::HttpRequest& request, const net::Responder& responder) {
    const auto range = protocol::parse_feed_path(request.path());
    if (!range) return responder.send(confirm(request.body));
    std::unique_lock lock(mutex_);
    if (range->first > ledger_.head().number) return polls_.push_back({*range, responder});
    lock.unlock();
    responder.send(files_in(*range));
  }

  void seal() {
    const std::scoped_lock lock(mutex_);
    ledger_.grow(1, 0);
    // As at a relay, a poll for the seal after this one goes on waiting.
    std::erase_if(polls_, [&](const auto& poll) {
      const auto& [range, responder] = poll;
      if (range.first <= ledger_.head().number) responder.send(files_in(range));
      return !responder.is_open();
    });
  }

 private:
  net::HttpReply files_in(const protocol::FeedRange& range) const {
    net::HttpReply reply;
    size_t bytes = 0;
    for (uint32_t step = 0; step < range.count && bytes < protocol::kMaxFeedBytes; ++step) {
      const net::SharedBytes file = ledger_.file(range.first + step, range.part);
      if (!file) break;
      reply.body.push_back(net::share(encode(static_cast<uint32_t>(file->size()))));
      reply.body.push_back(file);
      bytes += file->size();
    }
    if (bytes == 0) return {204};
    if (range.part == ledger::Part::scan) {
      const ledger::SealHeader last = ledger::read_header(*reply.body.back()).value();
      reply.headers = {{protocol::kFeedSignatureHeader, protocol::sign_feed(0, signers_[0], last)}};
      if (range.with_certificate) {
        reply.body.push_back(net::share(
            encode(encode_certificate(ledger::sample::certificate(*set_, signers_, last)))));
      }
    }
    return reply;
  }

  net::HttpReply confirm(ByteView envelope) const {
    const auto opened = protocol::open_call(id_, key_, envelope).value();
    const ledger::SealHeader head = ledger_.head();
    const bool is_confirm = std::holds_alternative<protocol::Confirm>(opened.call.value());
    const protocol::Reply reply{
        is_confirm ? protocol::Answer::confirmed : protocol::Answer::unavailable,
        {.position = head.end},
        head.number,
        ledger::hash_of(head)};
    return {.body = {net::share(protocol::encrypt_reply(opened.reply_key, reply))}};
  }

  ledger::LedgerId id_;
  crypto::Key key_;
  ledger::SharedSet set_;
  std::vector<crypto::Signer> signers_;
  LongLedger ledger_;
  std::mutex mutex_;
  std::vector<std::pair<protocol::FeedRange, net::Responder>> polls_;
};

}  // namespace

Result<> serve(const std::filesystem::path& folder, uint64_t notes, uint64_t requests,
               size_t rows_per_seal) {
  const crypto::Key key = crypto::random_key();
  ledger::Charter charter = consortium::sample_charter();
  std::vector<crypto::Signer> signers;
  while (signers.size() < 3) {
    charter.validators.push_back({.signer = signers.emplace_back(crypto::random_key()).key(),
                                  .envelope = crypto::exchange_key(key)});
  }
  FeedServer feed(charter, key, std::move(signers), rows_per_seal);
  feed.ledger().grow(notes / ledger::kNotesPerTx / rows_per_seal + 1, requests);

  const net::Identity authority = net::make_authority("wallet_bench");
  const auto tls = net::issue(authority, {"feed"}).and_then([](const net::Identity& identity) {
    return net::Tls::make({.identity = identity});
  });
  PLEDGER_TRY(tls);
  const auto server = net::HttpServer::open(
      {.listen = {"127.0.0.1", 0}, .tls = *tls, .threads = 4},
      [&](const net::HttpRequest& request, const net::Responder& to) { feed.handle(request, to); });
  PLEDGER_TRY(server);
  const Ticket ticket{charter,
                      {"127.0.0.1", (*server)->port()},
                      authority.certificate_pem,
                      feed.ledger().bank(),
                      feed.ledger().exporter()};
  PLEDGER_TRY(write_file(folder / kTicketFile, encode(ticket), Access::owner_only));

  for (auto next = std::chrono::steady_clock::now();
       std::filesystem::exists(folder / kTicketFile);) {
    std::this_thread::sleep_until(next += std::chrono::milliseconds(250));
    feed.seal();
  }
  return {};
}

}  // namespace pledger::wallet_bench
