#include "validator/feed/feed.h"

#include "protocol/feed_signature.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxRecentSeals = 256;
constexpr size_t kMaxRecentBytes = 32 << 20;
constexpr size_t kSealsAtHead = 4;
constexpr size_t kMaxWaiting = 16'000;
constexpr size_t kMaxWaitingAtLeader = 8;
constexpr size_t kMaxBusyBytes = 256 << 20;
constexpr size_t kBytesOfWaitingRead = 256 << 10;
constexpr Duration kHold = std::chrono::milliseconds(protocol::kFeedHoldMs);
constexpr Duration kExpiryGap = 20ms;

// Only scan files have a signature.
net::HttpReply seals_reply(std::vector<SharedBytes> body, bool complete, std::string signature) {
  net::Headers headers{
      {"Content-Type", "application/octet-stream"},
      {"Cache-Control", complete ? "public, max-age=31536000, immutable" : "no-store"}};
  if (!signature.empty())
    headers.emplace_back(protocol::kFeedSignatureHeader, std::move(signature));
  return {200, std::move(headers), std::move(body)};
}

net::HttpReply ask_another(std::string_view code, std::string_view reason) {
  return net::error_reply(503, code, std::string(reason) + "; ask another validator");
}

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
struct Feed::Read {
  Bytes body;
  size_t seals = 0;
  std::optional<ledger::SealHeader> last_header;  // Of scan files.

  void add(ledger::Part part, ByteView file) {
    protocol::append_feed_file(body, file);
    ++seals;
    if (part != ledger::Part::scan) return;
    if (const auto header = ledger::read_header(file)) last_header = *header;
  }

  Result<> add_whole(const store::Archive& archive, const protocol::FeedRange& range,
                     size_t count) {
    while (seals < count && body.size() <= protocol::kMaxFeedBytes) {
      const auto file = archive.read(range.first + seals, range.part);
      PLEDGER_TRY(file);
      add(range.part, *file);
    }
    return {};
  }
};

Feed::Feed(Context& context, ReadSeals read_elsewhere)
    : context_(context),
      loop_(context.threads.feed_loop),
      read_elsewhere_(std::move(read_elsewhere)),
      pacer_(loop_),
      pacer_for_laggards_(loop_),
      alarm_(loop_, [this] { serve_held(); }) {}

void Feed::reset(std::shared_ptr<const store::Archive> archive, ledger::SealNumber last) {
  loop_.post([this, archive = std::move(archive), last] {
    archive_ = archive;
    last_ = last;
    recent_.clear();
    recent_bytes_ = 0;
    state_ = State::closed;
    serve_held();
  });
}

void Feed::set_state(State state) {
  loop_.post([this, state] {
    state_ = state;
    serve_held();
  });
}

void Feed::publish(std::vector<SharedSealed> seals) {
  loop_.post([this, seals = std::move(seals)] {
    for (const SharedSealed& sealed : seals) remember(*sealed);
    serve_held();
  });
}

void Feed::get(const protocol::FeedRange& range, HttpRespond respond) {
  loop_.post([this, range, respond = std::move(respond)]() mutable {
    serve({range, std::move(respond), loop_.now() + kHold});
  });
}

void Feed::remember(const ledger::Sealed& sealed) {
  PLEDGER_CHECK(sealed.header.number == last_ + 1);  // `recent_` is indexed by number.
  last_ = sealed.header.number;
  Recent& recent = recent_.emplace_back();
  recent.signature = sign(sealed.header);
  for (size_t part = 0; part < recent.files.size(); ++part) {
    Bytes framed;
    protocol::append_feed_file(framed, sealed.files[part]);
    recent_bytes_ += framed.size();
    recent.files[part] = net::share(std::move(framed));
  }
  while (recent_.size() > kMaxRecentSeals ||
         (recent_bytes_ > kMaxRecentBytes && recent_.size() > 1)) {
    for (const SharedBytes& file : recent_.front().files) recent_bytes_ -= file->size();
    recent_.pop_front();
  }
}

std::string Feed::sign(const ledger::SealHeader& header) const {
  return protocol::sign_feed(context_.self(), context_.signer, header);
}

// Polls that are held take nothing of the link yet, so they keep out only other polls.
bool Feed::is_full(const protocol::FeedRange& range) const {
  const bool sheds = state_ == State::leading && context_.size() > 2;
  const size_t polls = range.first > last_ ? held_.size() : 0;
  return polls + pacer_.waiting() + pacer_for_laggards_.waiting() >=
         (sheds ? kMaxWaitingAtLeader : kMaxWaiting);
}

void Feed::serve(Held request) {
  const protocol::FeedRange& range = request.range;
  if (state_ == State::closed) {
    return request.respond(ask_another("unavailable", "this validator is recovering"));
  }
  if (is_full(range)) return request.respond(ask_another("busy", "too many are waiting"));
  if (range.first <= last_) {
    const bool is_recent =
        range.first + recent_.size() > last_ && range.part != ledger::Part::evidence;
    if (!is_recent) return serve_from_archive(std::move(request));
    ReplyPacer& pacer = range.first + kSealsAtHead > last_ ? pacer_ : pacer_for_laggards_;
    return pacer.send(from_memory(range), std::move(request.respond));
  }
  if (state_ == State::cut_off) {
    return request.respond(ask_another("unavailable", "this validator is not in a quorum"));
  }
  if (request.until <= loop_.now()) return request.respond({204, {{"Cache-Control", "no-store"}}});
  alarm_.ring_by(std::max(request.until, loop_.now() + kExpiryGap));
  held_.push_back(std::move(request));
}

void Feed::serve_held() {
  for (Held& request : std::exchange(held_, {})) serve(std::move(request));
}

net::HttpReply Feed::from_memory(const protocol::FeedRange& range) const {
  std::vector<SharedBytes> body;
  size_t bytes = 0;
  auto recent = recent_.end() - (last_ - range.first + 1);
  for (; recent != recent_.end(); ++recent) {
    if (body.size() == range.count || bytes > protocol::kMaxFeedBytes) break;
    bytes += body.emplace_back(recent->files[index_of(range.part)])->size();
  }
  const bool complete = body.size() == range.count;
  return seals_reply(std::move(body), complete,
                     range.part == ledger::Part::scan ? std::prev(recent)->signature : "");
}

void Feed::serve_from_archive(Held request) {
  if (*busy_bytes_ > kMaxBusyBytes) return request.respond(too_many_readers());
  *busy_bytes_ += kBytesOfWaitingRead;
  context_.threads.readers.run(
      [this, archive = archive_, last = last_, request = std::move(request)]() mutable {
        *busy_bytes_ -= kBytesOfWaitingRead;
        if (*busy_bytes_ > kMaxBusyBytes) return request.respond(too_many_readers());
        const size_t count = std::min<size_t>(request.range.count, last - request.range.first + 1);
        Read read;
        read.add_whole(*archive, request.range, count)
            ? respond(std::move(request), std::move(read))
            : serve_rest(std::move(request), std::move(read), count);
      });
}

void Feed::serve_rest(Held request, Read read, size_t count) {
  const SealRange rest{request.range.first + read.seals, count - read.seals, request.range.part,
                       protocol::kMaxFeedBytes - read.body.size()};
  auto finish = [this, request = std::move(request),
                 read = std::move(read)](const std::vector<ledger::SealFiles>& seals) mutable {
    const ledger::Part part = request.range.part;
    size_t bytes = read.body.size();
    for (const ledger::SealFiles& files : seals) bytes += encoded_size(files[index_of(part)]);
    read.body.reserve(bytes);
    for (const ledger::SealFiles& files : seals) read.add(part, files[index_of(part)]);
    respond(std::move(request), std::move(read));
  };
  context_.threads.loop.post([this, rest, finish = std::move(finish)]() mutable {
    read_elsewhere_(rest, [this, finish = std::move(finish)](auto seals) mutable {
      context_.threads.readers.run(std::bind_front(std::move(finish), std::move(seals)));
    });
  });
}

void Feed::respond(Held request, Read read) {
  if (read.seals == 0) {
    return request.respond(ask_another("unavailable", "that seal cannot be read here"));
  }
  request.respond(seals_reply({share_counted(std::move(read.body), busy_bytes_)},
                              read.seals == request.range.count,
                              read.last_header ? sign(*read.last_header) : ""));
}

}  // namespace pledger::validator
