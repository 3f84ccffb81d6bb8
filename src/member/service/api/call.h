// One HTTP request and the way to answer it, with no socket in sight.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <nlohmann/json.hpp>

#include "net/http.h"
#include "service/clerks/clerk.h"
#include "service/security/event.h"

namespace pledger::service {

// Either `send` once, or `begin_stream`, `write` and `end_stream`. Unless a stream is ended as
// whole, the client sees it break off.
class Channel {
 public:
  virtual ~Channel() = default;
  virtual void send(net::HttpReply reply) = 0;
  virtual void begin_stream(net::Headers headers) = 0;
  // Holds the chunk until the client's socket has taken it.
  virtual void write(net::SharedBytes chunk) = 0;
  virtual void end_stream(bool is_whole) = 0;
  virtual bool is_open() const = 0;  // Whether the client still waits. Any thread may ask.
  // The reply that follows says only how a request stands that this very call entered. So it is
  // true even if the wallet has been replaced since it saved that request.
  virtual void expect_reply_to_own_entry() {}
};

// Any thread may answer it. Only the first answer is sent.
class Call {
 public:
  using Ptr = std::shared_ptr<Call>;

  Call(net::HttpRequest request, std::unique_ptr<Channel> channel)
      : request(std::move(request)), channel_(std::move(channel)) {}

  void reply(const nlohmann::json& body, unsigned status = 200, const net::Headers& headers = {});
  // If a stream has begun, this breaks it off.
  void send_error(const Error& error, const nlohmann::json& details = {},
                  net::Headers headers = {});
  // If a stream has begun, the body is its end.
  void send(net::HttpReply reply);

  // One thread at a time may use these four.
  void begin_stream(net::Headers headers);
  void write(net::SharedBytes chunk);
  void end_stream();
  size_t unsent_bytes();  // Of the stream: written, and not yet taken by the client's socket.

  void expect_reply_to_own_entry() { channel_->expect_reply_to_own_entry(); }

  bool is_answered() const { return is_answered_; }
  // False once the caller has gone, so that long work for it can stop.
  bool is_wanted() const { return channel_->is_open(); }

  // Whatever lets a call wait asks this before the call goes on, so no route needs to. Its error
  // ends the call. Only the wallet's loop may use it.
  Result<> check_may_resume() const { return is_owed_an_answer ? Result<>() : check_rights_hold(); }

  // For the security log: this clerk did such a thing, by this call.
  SecurityEvent event(EventType type, std::string subject = "") const;

  const net::HttpRequest request;
  std::string route;      // Its method and its pattern, such as "GET /v1/loans/{id}".
  std::string parameter;  // What stood for the route's {placeholder}.
  Clerk clerk;            // As of the call's arrival. Nameless on a route that is open to anyone.
  // Fails once that clerk has been removed, has lost the route's role, or has other credentials
  // than the call showed. Another may have its name by then.
  std::function<Result<>()> check_rights_hold = [] { return Result<>(); };
  // All that is left is to say what the call has done. An error would say that it did nothing.
  bool is_owed_an_answer = false;
  uint64_t position_at_arrival = 0;  // The wallet had read the ledger no further than this.
  // The wallet has read all that had committed when the call arrived. Only its loop may use this.
  bool has_fresh_books = false;
  // It gets the headers of an answer that is no error, on the thread that gives that answer.
  std::function<void(const net::Headers&)> on_success;

 private:
  std::unique_ptr<Channel> channel_;
  std::atomic<bool> is_answered_ = false;
  std::atomic<bool> is_streaming_ = false;
  std::deque<std::pair<std::weak_ptr<const Bytes>, size_t>> unsent_;  // Chunks, with their sizes.
};

net::HttpReply json_reply(const nlohmann::json& body, unsigned status = 200,
                          const net::Headers& headers = {});
// The status follows from the code. The members of `details` join the error's.
net::HttpReply error_reply(const Error& error, const nlohmann::json& details = {},
                           net::Headers headers = {});
// Adds the headers that keep a browser safe, as `Call::send` does.
net::HttpReply guarded(net::HttpReply reply);

// Bytes that are not UTF-8 become U+FFFD.
std::string to_text(const nlohmann::json& value);

}  // namespace pledger::service
