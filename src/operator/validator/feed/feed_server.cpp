#include "validator/feed/feed_server.h"

#include "fanout/seal_replies.h"
#include "protocol/feed_signature.h"
#include "protocol/site_headers.h"
#include "protocol/summary_base.h"

namespace pledger::validator {
namespace {

using Serving = fanout::RecentSeals::State;

constexpr fanout::RecentSeals::Options kInMemory{.most_seals = 256, .most_bytes = 32 << 20};
constexpr size_t kMaxWaiting = 16'000;
constexpr size_t kMaxWaitingAtLeader = 8;
constexpr size_t kMaxBusyBytes = 256 << 20;
constexpr size_t kBytesOfWaitingRead = 256 << 10;
constexpr Duration kReaderCountsFor = 5s;

net::HttpReply too_many_readers() {
  return net::error_reply(protocol::kFeedBusyStatus, "busy",
                          "too many are reading old seals; ask another validator");
}

// Counts the bytes until the last connection has sent them.
SharedBytes share_counted(Bytes bytes, const std::shared_ptr<std::atomic<size_t>>& counter) {
  *counter += bytes.size();
  return {new Bytes(std::move(bytes)), [counter](const Bytes* sent) {
            *counter -= sent->size();
            delete sent;
          }};
}

}  // namespace

// The making of a reply that is not from memory.
struct FeedServer::Read {
  Bytes body;
  size_t bytes_read = 0;  // More than the body, if only headers are wanted.
  size_t seals = 0;
  std::optional<ledger::SealHeader> last_header;  // Of scan files.

  void add(const protocol::FeedRange& range, ByteView file) {
    fanout::append_file(body, range, file);
    bytes_read += encoded_size(file);
    ++seals;
    if (range.part != ledger::Part::scan) return;
    if (const auto header = ledger::read_header(file)) last_header = *header;
  }

  Result<> add_whole(const store::Archive& archive, const protocol::FeedRange& range,
                     size_t count) {
    while (seals < count && bytes_read <= protocol::kMaxFeedBytes) {
      const auto file = archive.read(range.first + seals, range.part);
      PLEDGER_TRY(file);
      add(range, *file);
    }
    return {};
  }
};

FeedServer::FeedServer(Context& context, ReadSeals read_elsewhere)
    : context_(context),
      loop_(context.threads.feed_loop),
      read_elsewhere_(std::move(read_elsewhere)),
      cache_(context, [this] { fetches_.read_held(); }),
      pacer_(loop_, {}),
      recent_(loop_, kInMemory, pacer_,
              [this](const protocol::FeedRange& range, fanout::Reader reader) {
                serve_from_archive({range, std::move(reader.respond), certificates_});
              }) {}

void FeedServer::reset(std::shared_ptr<const store::Archive> archive,
                       std::shared_ptr<const store::CertificateStore> certificates,
                       const store::SealedTree& head) {
  loop_.post([this, archive = std::move(archive), certificates = std::move(certificates), head] {
    cache_.reset(archive, head);
    archive_ = archive;
    certificates_ = certificates;
    recent_.set_state(Serving::closed);
    recent_.reset(0);
  });
}

void FeedServer::cut_off() {
  loop_.post([this] {
    if (recent_.state() == Serving::live) recent_.set_state(Serving::cut_off, kMaxWaiting);
  });
}

void FeedServer::set_state(State state) {
  const Serving serving = state == State::closed    ? Serving::closed
                          : state == State::cut_off ? Serving::cut_off
                                                    : Serving::live;
  const bool sheds = state == State::leading && context_.size() > 2;
  loop_.post([=, this] { recent_.set_state(serving, sheds ? kMaxWaitingAtLeader : kMaxWaiting); });
}

void FeedServer::publish(const ledger::Certificate& certificate, std::vector<SharedSealed> seals) {
  loop_.post([this, certificate, seals = std::move(seals)] {
    const ledger::SealNumber before = certificate.seal.number - seals.size();
    if (seals.empty() || before != recent_.last()) recent_.reset(before);
    for (const SharedSealed& sealed : seals) {
      recent_.add(sealed->header.number, sealed->files[index_of(ledger::Part::scan)],
                  sealed->files[index_of(ledger::Part::detail)], sign(sealed->header),
                  sealed == seals.back() ? encode_certificate(certificate) : Bytes{});
    }
  });
}

void FeedServer::cache(std::vector<SharedSealed> seals, ledger::SealNumber coded_through) {
  loop_.post(std::bind_front(&CacheKeeper::add, &cache_, std::move(seals), coded_through));
}

void FeedServer::fetch(const protocol::Fetch& call, Instant arrived, Fetches::Done done) {
  loop_.post([=, this, done = std::move(done)]() mutable {
    fetches_.fetch(call, arrived, std::move(done));
  });
}

void FeedServer::fetch(ledger::SealBlock block, Instant arrived, BlockServer::Done done) {
  loop_.post([=, this, done = std::move(done)]() mutable {
    const ledger::SealNumber newest = recent_.state() == Serving::closed ? 0 : recent_.last();
    blocks_.serve(block, {archive_, certificates_, newest}, arrived, std::move(done));
  });
}

bool FeedServer::has_readers() const { return context_.now() < read_until_.load(); }

void FeedServer::get(const protocol::FeedRange& range, HttpRespond respond) {
  loop_.post([this, range, respond = std::move(respond)]() mutable {
    if (range.first > recent_.last()) read_until_ = loop_.now() + kReaderCountsFor;
    recent_.get(range, {std::move(respond)});
  });
}

void FeedServer::get_newest(HttpRespond respond) {
  loop_.post([this, respond = std::move(respond)]() mutable {
    const Serving state = recent_.state();
    if (state == Serving::closed) return respond(fanout::ask_another("this server is starting"));
    net::HttpReply reply = net::make_reply(state == Serving::live ? 200 : 503, "text/plain",
                                           std::to_string(recent_.last()));
    if (const Duration time = time_abroad_; time > Duration{})
      reply.headers.emplace_back(protocol::kTimeAbroadHeader, std::to_string(time / 1ms));
    respond(std::move(reply));
  });
}

std::string FeedServer::sign(const ledger::SealHeader& header) const {
  return protocol::sign_feed(context_.self(), context_.signer, header);
}

void FeedServer::serve_from_archive(Request request) {
  if (*busy_bytes_ > kMaxBusyBytes) return request.respond(too_many_readers());
  *busy_bytes_ += kBytesOfWaitingRead;
  context_.threads.readers.run([this, archive = archive_, cache = cache_.view(),
                                last = recent_.last(), request = std::move(request)]() mutable {
    *busy_bytes_ -= kBytesOfWaitingRead;
    if (*busy_bytes_ > kMaxBusyBytes) return request.respond(too_many_readers());
    const size_t count = std::min<size_t>(request.range.count, last - request.range.first + 1);
    if (request.range.is_summary) {
      return request.respond(summary_reply(request, *cache, request.range.first + count - 1)
                                 .value_or(fanout::ask_another("that summary is not here")));
    }
    Read read;
    read.add_whole(*archive, request.range, count)
        ? respond(std::move(request), std::move(read))
        : serve_rest(std::move(request), std::move(read), count);
  });
}

Result<net::HttpReply> FeedServer::summary_reply(const Request& request,
                                                 const store::CacheView& cache,
                                                 ledger::SealNumber last) const {
  const protocol::FeedRange& range = request.range;
  auto singles = cache.summaries(range.first, last, protocol::kMaxFeedBytes);
  PLEDGER_TRY(singles);
  const auto base = cache.base_of(range.first);
  PLEDGER_TRY(base);
  const std::optional<ledger::Certificate> certificate =
      request.certificates->newest_within(range.first, singles->back().header.number);
  if (certificate) singles->resize(certificate->seal.number + 1 - range.first);

  ledger::Summary summary = std::move(singles->front());
  for (ledger::Summary& next : std::span(*singles).subspan(1)) summary.append(std::move(next));
  Bytes body;
  protocol::append_feed_file(body, encode_summary(summary));
  protocol::append_feed_file(body, certificate ? encode_certificate(*certificate) : Bytes{});
  net::HttpReply reply = fanout::seals_reply({share_counted(std::move(body), busy_bytes_)},
                                             singles->size() == range.count, sign(summary.header));
  reply.headers.emplace_back(protocol::kSummaryBaseHeader,
                             protocol::write_summary_base(base->first, base->second));
  return reply;
}

void FeedServer::serve_rest(Request request, Read read, size_t count) {
  const SealRange rest{request.range.first + read.seals, count - read.seals, request.range.part,
                       protocol::kMaxFeedBytes - read.bytes_read};
  auto finish = [this, request = std::move(request),
                 read = std::move(read)](const std::vector<ledger::SealFiles>& seals) mutable {
    const ledger::Part part = request.range.part;
    size_t bytes = read.body.size();
    for (const ledger::SealFiles& files : seals) bytes += encoded_size(files[index_of(part)]);
    read.body.reserve(bytes);
    for (const ledger::SealFiles& files : seals) read.add(request.range, files[index_of(part)]);
    respond(std::move(request), std::move(read));
  };
  context_.threads.loop.post([this, rest, finish = std::move(finish)]() mutable {
    read_elsewhere_(rest, [this, finish = std::move(finish)](auto seals) mutable {
      context_.threads.readers.run(std::bind_front(std::move(finish), std::move(seals)));
    });
  });
}

void FeedServer::respond(Request request, Read read) {
  if (read.seals == 0) {
    return request.respond(fanout::ask_another("that seal cannot be read here"));
  }
  if (request.range.with_certificate) {
    const ledger::SealNumber first = request.range.first;
    const auto certificate = request.certificates->newest_within(first, first + read.seals - 1);
    protocol::append_feed_file(read.body, certificate ? encode_certificate(*certificate) : Bytes{});
  }
  request.respond(fanout::seals_reply({share_counted(std::move(read.body), busy_bytes_)},
                                      read.seals == request.range.count,
                                      read.last_header ? sign(*read.last_header) : ""));
}

}  // namespace pledger::validator
