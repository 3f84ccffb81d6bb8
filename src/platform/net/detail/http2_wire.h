#pragma once

#include <map>

#include "net/detail/channel.h"
#include "net/detail/http_message.h"

struct nghttp2_session;

namespace pledger::net {

// Either end of an HTTP/2 connection, on nghttp2.
class Http2Wire {
 public:
  using StreamId = int32_t;
  enum class End { client, server };

  // These run inside nghttp2, so none may call `pump` or close the channel.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_begun(StreamId) {}
    virtual void on_header(StreamId id, std::string_view name, std::string_view value) = 0;
    virtual void on_head_ended(StreamId) {}
    virtual void on_body(StreamId id, ByteView piece) = 0;
    virtual void on_ended(StreamId id) = 0;
    // `unseen`: the other end has not acted on the request.
    virtual void on_stream_closed(StreamId id, bool unseen) = 0;
  };

  Http2Wire(End end, Channel& channel, Observer& observer);
  Http2Wire(const Http2Wire&) = delete;
  Http2Wire& operator=(const Http2Wire&) = delete;
  ~Http2Wire();

  void receive(ByteView bytes);
  // Hands the channel what it has room for. Call it after any of the others, and when the channel
  // has written. It aborts the channel once the connection is broken or finished.
  void pump();

  // A head starts with HTTP/2's own fields, such as :path. With `has_body`, `write` must follow.
  bool takes_requests() const;
  StreamId send_request(Headers& head, bool has_body);
  void send_reply(StreamId id, Headers head, bool has_body);
  void write(StreamId id, std::vector<SharedBytes> pieces, bool is_last);
  size_t unsent_bytes(StreamId id) const;

  void cancel(StreamId id);
  void ping();

 private:
  struct Callbacks;
  struct Body {
    std::vector<SharedBytes> pieces;
    size_t offset = 0;  // Into the first.
    size_t unsent = 0;
    bool complete = false;

    void send_frame(Channel& channel, std::string head, size_t size);
  };

  Channel& channel_;
  Observer& observer_;
  nghttp2_session* session_ = nullptr;
  std::map<StreamId, Body> bodies_;
  std::string failure_;
};

// Puts a field of an HTTP/2 head in its place. Returns how much it counts towards a header limit.
size_t add_field(HttpMessage& message, std::string_view name, std::string_view value);
// Its Content-Length, or 0.
size_t stated_length(const HttpMessage& message);

}  // namespace pledger::net
