#include "net/detail/http2_wire.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace pledger::net {
namespace {

constexpr size_t kFrameHeadBytes = 9;
constexpr uint32_t kMostStreams = 4096;
constexpr uint32_t kStreamWindowBytes = 4 << 20;
constexpr int32_t kConnectionWindowBytes = 32 << 20;
// Past this, frames stay in nghttp2, where a small reply can still overtake a large one.
constexpr size_t kMostQueuedBytes = 128 << 10;

// nghttp2 copies the text, and puts the names in lower case.
std::vector<nghttp2_nv> fields_of(Headers& head) {
  std::vector<nghttp2_nv> fields;
  fields.reserve(head.size());
  for (auto& [name, value] : head) {
    std::ranges::replace_if(value, breaks_line, ' ');
    fields.push_back({reinterpret_cast<uint8_t*>(name.data()),
                      reinterpret_cast<uint8_t*>(value.data()), name.size(), value.size(),
                      NGHTTP2_NV_FLAG_NO_INDEX});
  }
  return fields;
}

}  // namespace

struct Http2Wire::Callbacks {
  static Http2Wire& wire(void* user) { return *static_cast<Http2Wire*>(user); }

  static int on_begin(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST)
      wire(user).observer_.on_begun(frame->hd.stream_id);
    return 0;
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                       size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                       void* user) {
    if (frame->headers.cat == NGHTTP2_HCAT_HEADERS) return 0;  // Trailers are dropped.
    wire(user).observer_.on_header(frame->hd.stream_id, as_text({name, name_size}),
                                   as_text({value, value_size}));
    return 0;
  }

  static int on_data(nghttp2_session*, uint8_t, StreamId id, const uint8_t* data, size_t size,
                     void* user) {
    wire(user).observer_.on_body(id, {data, size});
    return 0;
  }

  static int on_frame(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type != NGHTTP2_HEADERS && header.type != NGHTTP2_DATA) return 0;
    if (header.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      wire(user).observer_.on_head_ended(header.stream_id);
    }
    if ((header.flags & NGHTTP2_FLAG_END_STREAM) != 0)
      wire(user).observer_.on_ended(header.stream_id);
    return 0;
  }

  static int on_close(nghttp2_session*, StreamId id, uint32_t error, void* user) {
    wire(user).bodies_.erase(id);
    wire(user).observer_.on_stream_closed(id, error == NGHTTP2_REFUSED_STREAM);
    return 0;
  }

  // It only sizes the frame. Its bytes go from the shared pieces to the channel, in `send_body`.
  static ssize_t size_body(nghttp2_session*, StreamId id, uint8_t*, size_t room, uint32_t* flags,
                           nghttp2_data_source*, void* user) {
    const auto found = wire(user).bodies_.find(id);
    if (found == wire(user).bodies_.end()) return NGHTTP2_ERR_DEFERRED;
    const Body& body = found->second;
    const size_t size = std::min(room, body.unsent);
    *flags |= NGHTTP2_DATA_FLAG_NO_COPY;
    if (body.complete && body.unsent == size) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return size > 0 || body.complete ? static_cast<ssize_t>(size) : ssize_t{NGHTTP2_ERR_DEFERRED};
  }

  // It always takes the frame, so that none is left half made when its stream is cancelled.
  static int send_body(nghttp2_session*, nghttp2_frame* frame, const uint8_t* head, size_t size,
                       nghttp2_data_source*, void* user) {
    Channel& channel = wire(user).channel_;
    Body& body = wire(user).bodies_.at(frame->hd.stream_id);
    body.send_frame(channel, std::string(as_text({head, kFrameHeadBytes})), size);
    return channel.queued_bytes() < kMostQueuedBytes ? 0 : NGHTTP2_ERR_PAUSE;
  }

  static constexpr nghttp2_data_provider kBody{{}, size_body};

  static nghttp2_session* open(End end, Http2Wire* user) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    PLEDGER_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 &&
                  nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, on_begin);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_session_callbacks_set_send_data_callback(callbacks, send_body);
    nghttp2_option_set_no_closed_streams(options, 1);
    nghttp2_session* session = nullptr;
    const auto make =
        end == End::client ? nghttp2_session_client_new2 : nghttp2_session_server_new2;
    PLEDGER_CHECK(make(&session, callbacks, user, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

void Http2Wire::Body::send_frame(Channel& channel, std::string head, size_t size) {
  if (size == 0) return channel.send(std::move(head));
  unsent -= size;
  auto piece = pieces.begin();
  while (size > 0) {
    const ByteView rest = ByteView(**piece).subspan(offset);
    const ByteView part = rest.first(std::min(size, rest.size()));
    channel.send(std::exchange(head, {}), *piece, part);
    size -= part.size();
    offset += part.size();
    if (part.size() < rest.size()) break;
    ++piece;
    offset = 0;
  }
  pieces.erase(pieces.begin(), piece);
}

Http2Wire::Http2Wire(End end, Channel& channel, Observer& observer)
    : channel_(channel), observer_(observer), session_(Callbacks::open(end, this)) {
  const std::array<nghttp2_settings_entry, 3> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
       {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMostStreams},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindowBytes}}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindowBytes);
}

Http2Wire::~Http2Wire() { nghttp2_session_del(session_); }

void Http2Wire::receive(ByteView bytes) {
  const ssize_t used = nghttp2_session_mem_recv(session_, bytes.data(), bytes.size());
  if (used < 0) failure_ = nghttp2_strerror(static_cast<int>(used));
}

void Http2Wire::pump() {
  if (channel_.is_closed() || !channel_.is_established()) return;
  while (failure_.empty() && channel_.queued_bytes() < kMostQueuedBytes) {
    const uint8_t* data = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &data);
    if (size < 0) failure_ = nghttp2_strerror(static_cast<int>(size));
    if (size <= 0) break;
    channel_.send(std::string(as_text({data, static_cast<size_t>(size)})));
  }
  if (!failure_.empty()) return channel_.abort({"bad_http", failure_});
  if (nghttp2_session_want_read(session_) == 0 && nghttp2_session_want_write(session_) == 0 &&
      channel_.is_drained()) {
    channel_.abort({"closed", "closed by the other end"});
  }
}

bool Http2Wire::takes_requests() const {
  return nghttp2_session_check_request_allowed(session_) != 0;
}

Http2Wire::StreamId Http2Wire::send_request(Headers& head, bool has_body) {
  const std::vector<nghttp2_nv> fields = fields_of(head);
  const StreamId id = nghttp2_submit_request(session_, nullptr, fields.data(), fields.size(),
                                             has_body ? &Callbacks::kBody : nullptr, nullptr);
  PLEDGER_CHECK(id > 0);
  return id;
}

void Http2Wire::send_reply(StreamId id, Headers head, bool has_body) {
  const std::vector<nghttp2_nv> fields = fields_of(head);
  nghttp2_submit_response(session_, id, fields.data(), fields.size(),
                          has_body ? &Callbacks::kBody : nullptr);
}

void Http2Wire::write(StreamId id, std::vector<SharedBytes> pieces, bool is_last) {
  Body& body = bodies_[id];
  if (body.pieces.empty()) body.pieces.reserve(pieces.size());
  for (SharedBytes& piece : pieces)
    body.unsent += body.pieces.emplace_back(std::move(piece))->size();
  body.complete = is_last;
  nghttp2_session_resume_data(session_, id);
}

size_t Http2Wire::unsent_bytes(StreamId id) const {
  const auto found = bodies_.find(id);
  return found == bodies_.end() ? 0 : found->second.unsent;
}

void Http2Wire::cancel(StreamId id) {
  bodies_.erase(id);
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
}

void Http2Wire::ping() { nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr); }

size_t add_field(HttpMessage& message, std::string_view name, std::string_view value) {
  if (name == ":method") message.method = value;
  if (name == ":path") message.target = value;
  if (name == ":status") std::from_chars(value.begin(), value.end(), message.status);
  if (name == ":authority") message.headers.emplace_back("host", value);
  if (!name.starts_with(':')) message.headers.emplace_back(name, value);
  constexpr size_t kFieldOverhead = 32;  // As RFC 9113 counts it.
  return name.size() + value.size() + kFieldOverhead;
}

size_t stated_length(const HttpMessage& message) {
  const std::string_view text = find_header(message.headers, "content-length").value_or("0");
  size_t length = 0;
  std::from_chars(text.begin(), text.end(), length);
  return length;
}

}  // namespace pledger::net
