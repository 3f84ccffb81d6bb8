// S3 in memory on the loopback interface, of which a test can spoil any reply. It checks no
// signature, and has Amazon's rule for a locked bucket: a write needs a checksum.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <mutex>
#include <set>

#include "base/check.h"
#include "base/files.h"
#include "base/temp_dir.h"
#include "bucket/place.h"
#include "net/http_server.h"

namespace pledger::bucket {

class TestS3 {
 public:
  enum class Fault : uint8_t {
    // The call is not carried out.
    page,  // A gateway's, with status 200 and an ETag.
    slow_down,
    no_such_key,
    dropped,
    // The call is carried out, and its reply is spoiled.
    reply_dropped,
    halved,
    last_digit_altered,
    last_name_left_out,
  };
  static constexpr std::array kFaults{
      Fault::page,          Fault::slow_down, Fault::no_such_key,        Fault::dropped,
      Fault::reply_dropped, Fault::halved,    Fault::last_digit_altered, Fault::last_name_left_out};

  struct State {
    std::map<std::string, Bytes> objects;
    size_t names_in_page = 1000;
    std::string next_element = "NextContinuationToken";  // Or NextMarker, or one that is unknown.
    bool has_md5_etags = true;
    std::function<std::optional<Fault>(size_t call)> fault_of = [](size_t) { return std::nullopt; };
    size_t calls = 0;
    std::string authorization;  // Of the last call.
  };

  void set(State state) {
    const std::lock_guard lock(mutex_);
    state_ = std::move(state);
  }
  State state() const {
    const std::lock_guard lock(mutex_);
    return state_;
  }
  static auto fault_at(size_t spoiled, Fault fault) {
    return [=](size_t call) { return call == spoiled ? std::optional(fault) : std::nullopt; };
  }

  std::filesystem::path key_file() const { return folder_.path() / "key"; }
  std::shared_ptr<Bucket> open() const {
    PLEDGER_CHECK(write_file(key_file(), as_bytes("first:secret")));
    return bucket::open({.s3_endpoint = fmt::format("http://127.0.0.1:{}", server_->port()),
                         .s3_bucket = "b",
                         .s3_key_file = key_file()})
        .value();
  }

 private:
  struct Reply {
    unsigned status = 200;
    std::string body;
    std::string etag;
  };

  static Reply error(unsigned status, std::string_view code) {
    return {status, fmt::format("<Error><Code>{}</Code></Error>", code)};
  }

  Reply put(const std::string& name, const net::HttpRequest& request) {
    Bytes md5(16);
    EVP_Digest(request.body.data(), request.body.size(), md5.data(), nullptr, EVP_md5(), nullptr);
    if (net::find_header(request.headers, "Content-MD5") !=
        absl::Base64Escape(std::string(as_text(md5))))
      return error(400, "InvalidRequest");
    if (!state_.objects.try_emplace(name, request.body).second)
      return error(412, "PreconditionFailed");
    return {.etag = state_.has_md5_etags ? to_hex(md5) : "opaque"};
  }

  Reply list(std::map<std::string, std::string> query, bool leaves_last_out) const {
    const std::string& prefix = query["prefix"];
    const std::string& after =
        query[state_.next_element == "NextMarker" ? "marker" : "continuation-token"];
    std::set<std::string> names;
    for (const auto& [name, content] : state_.objects) {
      if (!name.starts_with(prefix)) continue;
      const size_t slash = name.find('/', prefix.size());
      names.insert(name.substr(0, slash == std::string::npos ? slash : slash + 1));
    }
    std::vector<std::string> shown(names.upper_bound(after), names.end());
    const bool has_more = shown.size() > state_.names_in_page;
    if (has_more) shown.resize(state_.names_in_page);
    std::string body = fmt::format("<IsTruncated>{}</IsTruncated>", has_more);
    if (has_more) body += fmt::format("<{0}>{1}</{0}>", state_.next_element, shown.back());
    if (leaves_last_out && !shown.empty()) shown.pop_back();
    for (const std::string& name : shown) {
      body += name.ends_with('/') ? "<CommonPrefixes><Prefix>" + name + "</Prefix></CommonPrefixes>"
                                  : "<Contents><Key>" + name + "</Key></Contents>";
    }
    return {.body = "<ListBucketResult>" + body + "</ListBucketResult>"};
  }

  Reply reply_to(const net::HttpRequest& request, std::optional<Fault> fault) {
    if (fault == Fault::page) return {200, "<html>Down for maintenance</html>", "a-page"};
    if (fault == Fault::slow_down) return error(503, "SlowDown");
    if (fault == Fault::no_such_key || fault == Fault::dropped) return error(404, "NoSuchKey");
    if (request.path() == "/b") return list(request.query(), fault == Fault::last_name_left_out);
    const std::string name(request.path().substr(std::string_view("/b/").size()));
    if (request.method == "PUT") return put(name, request);
    if (!state_.objects.contains(name)) return error(404, "NoSuchKey");
    return {.body = std::string(as_text(state_.objects.at(name)))};
  }

  void answer(const net::HttpRequest& request, const net::Responder& responder) {
    const std::lock_guard lock(mutex_);
    const std::optional<Fault> fault = state_.fault_of(state_.calls++);
    state_.authorization = net::find_header(request.headers, "Authorization").value_or("");
    Reply reply = reply_to(request, fault);
    if (fault == Fault::dropped || fault == Fault::reply_dropped) {
      responder.begin_stream(200, {});
      return responder.cut_off();
    }
    if (fault == Fault::halved) reply.body.resize(reply.body.size() / 2);
    if (const size_t digit = reply.body.find_last_of("0123456789");
        fault == Fault::last_digit_altered && digit != std::string::npos) {
      reply.body[digit] ^= 1;
    }
    net::HttpReply sent = net::make_reply(reply.status, "application/xml", reply.body);
    if (!reply.etag.empty()) sent.headers.emplace_back("ETag", '"' + reply.etag + '"');
    responder.send(std::move(sent));
  }

  const TempDir folder_;
  mutable std::mutex mutex_;
  State state_;
  const std::unique_ptr<net::HttpServer> server_ =
      net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = net::Tls::none()},
                            std::bind_front(&TestS3::answer, this))
          .value();
};

}  // namespace pledger::bucket
