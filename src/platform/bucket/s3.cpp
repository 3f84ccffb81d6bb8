#include "bucket/s3.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <mutex>
#include <set>
#include <thread>

#include "base/check.h"
#include "base/files.h"
#include "bucket/curl.h"
#include "net/http.h"

namespace pledger::bucket {
namespace {

constexpr size_t kMostObjectBytes = size_t{1} << 30;
constexpr long kConnectLimitS = 10;
constexpr long kSilenceLimitS = 20;  // A slow link may take as long as it needs.
constexpr std::array kGapsBetweenTries{std::chrono::milliseconds(100),
                                       std::chrono::milliseconds(400)};
constexpr size_t kMostPages = 5000;  // An archive's largest folder would fit with one name on each.

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using CurlList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

struct S3Reply {
  CURLcode outcome = CURLE_OK;
  long status = 0;
  std::string etag;
  Bytes body;

  // S3 asks for another try after these statuses. A silence has taken long enough already.
  bool is_passing_fault() const {
    constexpr std::array kCuts{CURLE_GOT_NOTHING, CURLE_PARTIAL_FILE, CURLE_RECV_ERROR,
                               CURLE_SEND_ERROR};
    constexpr std::array<long, 6> kStatuses{409, 429, 500, 502, 503, 504};
    return outcome == CURLE_OK ? std::ranges::count(kStatuses, status) > 0
                               : std::ranges::count(kCuts, outcome) > 0;
  }
};

struct Endpoint {
  std::string url;  // With no path.
  bool is_loopback = false;
};

Result<Endpoint> parse_endpoint(std::string url) {
  if (url.ends_with('/')) url.pop_back();
  const bool is_encrypted = url.starts_with("https://");
  const size_t scheme_end = url.find("://");
  const std::string authority = scheme_end == std::string::npos ? "" : url.substr(scheme_end + 3);
  const bool has_port = authority.rfind(':') != std::string::npos && !authority.ends_with(']');
  const auto address = net::parse_address(has_port ? authority : authority + ":443");
  if (!address || authority.find_first_of("/?#@\\ ") != std::string::npos ||
      (!is_encrypted && !url.starts_with("http://"))) {
    return fail("bad_config",
                "`s3_endpoint` must be like \"https://HOST:PORT\"; the bucket goes in `s3_bucket`");
  }
  const bool is_loopback =
      address->host == "localhost" || address->host == "127.0.0.1" || address->host == "::1";
  if (!is_encrypted && !is_loopback)
    return fail("bad_config", "`s3_endpoint` must use https, unless it is on this machine");
  return Endpoint{std::move(url), is_loopback};
}

Result<std::string> read_s3_key(const std::filesystem::path& file) {
  if (file.empty()) return fail("bad_config", "`s3_endpoint` needs `s3_key_file`");
  const auto text = read_text_file(file);
  PLEDGER_TRY(text);
  std::string key(absl::StripAsciiWhitespace(*text));
  const size_t colon = key.find(':');
  if (colon == 0 || colon == std::string::npos || colon + 1 == key.size() ||
      !std::ranges::all_of(key, absl::ascii_isgraph)) {
    return fail("bad_config", file.string() + " must have one line, ACCESS_KEY:SECRET_KEY");
  }
  return key;
}

Bytes digest_of(ByteView bytes, const EVP_MD* kind) {
  Bytes digest(EVP_MD_get_size(kind));
  PLEDGER_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, kind, nullptr) == 1);
  return digest;
}

size_t take_header(char* data, size_t, size_t size, void* etag) {
  constexpr absl::string_view kName = "etag:";
  if (const absl::string_view line(data, size); absl::StartsWithIgnoreCase(line, kName)) {
    *static_cast<std::string*>(etag) =
        absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.substr(kName.size())));
  }
  return size;
}

size_t take_reply(char* data, size_t, size_t size, void* into) {
  Bytes& body = *static_cast<Bytes*>(into);
  if (body.size() + size > kMostObjectBytes) return 0;
  body.insert(body.end(), data, data + size);
  return size;
}

class S3Bucket final : public Bucket {
 public:
  S3Bucket(const Place& place, Endpoint endpoint, std::string key)
      : place_(place),
        endpoint_(std::move(endpoint)),
        bucket_(place.s3_bucket.substr(0, place.s3_bucket.find('/'))),
        prefix_((place.s3_bucket + "/").substr(bucket_.size() + 1)),
        key_(std::move(key)) {}

  Result<> put(const std::string& name, ByteView content) override {
    const auto reply = call(path_of(name), content);
    PLEDGER_TRY(reply);
    if (reply->status == 412) return fail(kExists, name + " exists");
    if (reply->status != 200) return refusal("write " + name, *reply);
    // The ETag is the content's MD5, except with some kinds of encryption.
    if (reply->etag == '"' + to_hex(digest_of(content, EVP_md5())) + '"') return {};
    const auto stored = get(name);
    if (!stored && stored.error().code != kNoObject) return fail(stored.error());
    if (stored && std::ranges::equal(*stored, content)) return {};
    return fail("io", fmt::format("{} took the write of {}, but does not give it back",
                                  to_string(place_), name));
  }

  // A bucket that is missing gives the same status, and is no word on the object.
  Result<Bytes> get(const std::string& name) override {
    auto reply = call(path_of(name));
    PLEDGER_TRY(reply);
    if (reply->status == 200) return std::move(reply->body);
    if (read_s3_document(reply->body).value_or(S3Document{}).error_code == "NoSuchKey")
      return fail(kNoObject, name + " is missing");
    return refusal("read " + name, *reply);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    const std::string prefix = folder.empty() ? prefix_ : prefix_ + folder + "/";
    std::set<std::string> words;
    std::set<std::string> places;
    for (Result<S3Document> listing = S3Document{};;) {
      listing = page_after(*listing, prefix);
      PLEDGER_TRY(listing);
      for (const auto* names : {&listing->keys, &listing->prefixes}) {
        for (const std::string& name : *names) {
          if (!name.starts_with(prefix))
            return fail("io", to_string(place_) + " lists names that were not asked for");
          std::string word =
              name.substr(prefix.size(), name.find('/', prefix.size()) - prefix.size());
          if (is_valid_name(word)) words.insert(std::move(word));
        }
      }
      if (listing->is_truncated == "false") return std::vector(words.begin(), words.end());
      const std::string place = listing->next_token + listing->next_marker;
      if (place.empty() || !places.insert(place).second || places.size() > kMostPages)
        return fail("io", to_string(place_) + " gives a listing that does not end");
    }
  }

 private:
  std::string path_of(const std::string& name) const {
    PLEDGER_CHECK(is_valid_name(name));
    return fmt::format("/{}/{}{}", bucket_, prefix_, name);
  }

  // libcurl 7.88 signs the query as it stands, so it must be in S3's order and encoding.
  Result<S3Document> page_after(const S3Document& last, const std::string& prefix) {
    std::string query = "delimiter=%2F&list-type=2";
    if (!last.next_token.empty()) {
      query = "continuation-token=" + net::percent_encode(last.next_token) + "&" + query;
    } else if (!last.next_marker.empty()) {
      query += "&marker=" + net::percent_encode(last.next_marker);
    }
    const auto reply =
        call(fmt::format("/{}?{}&prefix={}", bucket_, query, net::percent_encode(prefix)));
    PLEDGER_TRY(reply);
    auto listing = read_s3_document(reply->body);
    if (reply->status == 200 && listing && !listing->is_truncated.empty()) return listing;
    return refusal("list " + prefix, *reply);
  }

  tl::unexpected<Error> refusal(const std::string& action, const S3Reply& reply) const {
    const S3Document said = read_s3_document(reply.body).value_or(S3Document{});
    return fail("io", fmt::format("cannot {} at {}: HTTP {} {} {:?}", action, to_string(place_),
                                  reply.status, said.error_code.substr(0, 60),
                                  said.error_message.substr(0, 200)));
  }

  // With content it is a PUT, and otherwise a GET.
  Result<S3Reply> call(const std::string& target, std::optional<ByteView> content = {}) {
    S3Reply reply = call_once(target, content);
    for (const auto gap : kGapsBetweenTries) {
      if (!reply.is_passing_fault()) break;
      std::this_thread::sleep_for(gap);
      reply = call_once(target, content);
    }
    if (reply.outcome == CURLE_OK) return reply;
    return fail("io", fmt::format("cannot reach {}: {}", to_string(place_),
                                  library_.easy_strerror(reply.outcome)));
  }

  S3Reply call_once(const std::string& target, std::optional<ByteView> content) {
    CurlHandle curl = take_handle();
    CurlList headers(nullptr, library_.slist_free_all);
    const auto add_header = [&](const std::string& line) {
      headers.reset(library_.slist_append(headers.release(), line.c_str()));
    };
    add_header("x-amz-content-sha256: " +
               to_hex(digest_of(content.value_or(ByteView{}), EVP_sha256())));
    if (content) {
      // Amazon takes no write to a locked bucket without it.
      add_header("Content-MD5: " +
                 absl::Base64Escape(std::string(as_text(digest_of(*content, EVP_md5())))));
      add_header("Content-Type: application/octet-stream");
      add_header("If-None-Match: *");
      library_.easy_setopt(curl.get(), CURLOPT_CUSTOMREQUEST, "PUT");
      library_.easy_setopt(curl.get(), CURLOPT_POSTFIELDSIZE_LARGE,
                           static_cast<curl_off_t>(content->size()));
      // With a null pointer libcurl would read the standard input.
      library_.easy_setopt(curl.get(), CURLOPT_POSTFIELDS,
                           content->empty() ? "" : as_text(*content).data());
    }
    S3Reply reply;
    library_.easy_setopt(curl.get(), CURLOPT_URL, (endpoint_.url + target).c_str());
    library_.easy_setopt(curl.get(), CURLOPT_HTTPHEADER, headers.get());
    library_.easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, take_reply);
    library_.easy_setopt(curl.get(), CURLOPT_WRITEDATA, &reply.body);
    library_.easy_setopt(curl.get(), CURLOPT_HEADERFUNCTION, take_header);
    library_.easy_setopt(curl.get(), CURLOPT_HEADERDATA, &reply.etag);
    set_common_options(curl.get());
    reply.outcome = library_.easy_perform(curl.get());
    library_.easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &reply.status);
    library_.easy_reset(curl.get());
    if (reply.outcome != CURLE_OK) return reply;
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(curl));
    return reply;
  }

  void set_common_options(CURL* curl) {
    library_.easy_setopt(curl, CURLOPT_AWS_SIGV4, ("aws:amz:" + place_.s3_region + ":s3").c_str());
    library_.easy_setopt(curl, CURLOPT_USERPWD, present_key().c_str());
    library_.easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    library_.easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectLimitS);
    library_.easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
    library_.easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kSilenceLimitS);
    if (endpoint_.is_loopback) library_.easy_setopt(curl, CURLOPT_NOPROXY, "*");
    if (!place_.s3_authority.empty()) {
      library_.easy_setopt(curl, CURLOPT_CAINFO, place_.s3_authority.c_str());
      library_.easy_setopt(curl, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
  }

  // The file may be replaced at any time. While it cannot be read, the last key serves.
  std::string present_key() {
    const auto key = read_s3_key(place_.s3_key_file);
    const std::lock_guard lock(mutex_);
    if (key) key_ = *key;
    return key_;
  }

  // A handle keeps its connection open.
  CurlHandle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) idle_.emplace_back(library_.easy_init(), library_.easy_cleanup);
    CurlHandle curl = std::move(idle_.back());
    idle_.pop_back();
    PLEDGER_CHECK(curl != nullptr);
    return curl;
  }

  const Curl& library_ = load_curl().value();
  const Place place_;
  const Endpoint endpoint_;
  const std::string bucket_;
  const std::string prefix_;  // Empty, or it ends with a slash.
  std::mutex mutex_;
  std::string key_;
  std::vector<CurlHandle> idle_;
};

}  // namespace

Result<std::unique_ptr<Bucket>> open_s3(const Place& place) {
  auto endpoint = parse_endpoint(place.s3_endpoint);
  PLEDGER_TRY(endpoint);
  if (!is_valid_name(place.s3_bucket)) {
    return fail("bad_config",
                "`s3_bucket` must be NAME or NAME/PREFIX, of letters, digits, dashes and dots");
  }
  if (!is_valid_name(place.s3_region) || place.s3_region.find('/') != std::string::npos)
    return fail("bad_config", "`s3_region` must be a word such as eu-central-1");
  auto key = read_s3_key(place.s3_key_file);
  PLEDGER_TRY(key);
  if (!place.s3_authority.empty()) PLEDGER_TRY(read_file(place.s3_authority));
  PLEDGER_TRY(load_curl());
  return std::make_unique<S3Bucket>(place, std::move(*endpoint), std::move(*key));
}

}  // namespace pledger::bucket
