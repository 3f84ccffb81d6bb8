#include "service/sign_on/link.h"

#include <fmt/format.h>

#include "bucket/curl.h"
#include "net/worker_pool.h"

namespace pledger::service::sign_on {
namespace {

constexpr long kFetchLimitS = 5;
constexpr size_t kMaxAnswerBytes = 512 << 10;
constexpr unsigned kFetchThreads = 32;

size_t take_answer(char* data, size_t, size_t size, void* into) {
  Bytes& body = *static_cast<Bytes*>(into);
  if (body.size() + size > kMaxAnswerBytes) return 0;
  body.insert(body.end(), data, data + size);
  return size;
}

// libcurl, since pledger's own client speaks only TLS 1.3 and knows no public authority.
Result<net::HttpResponse> fetch_by_curl(const Fetch& fetch) {
  const Result<bucket::Curl>& curl = bucket::load_curl();
  if (!curl) return fail("provider_failed", "sign-on needs libcurl.so.4; install libcurl4");
  const std::unique_ptr<CURL, decltype(curl->easy_cleanup)> handle(curl->easy_init(),
                                                                   curl->easy_cleanup);
  if (!handle) return fail("provider_failed", "libcurl could not start");
  curl_slist* list = curl->slist_append(nullptr, "Accept: application/json");
  if (!fetch.authorization.empty()) {
    list = curl->slist_append(list, ("Authorization: " + fetch.authorization).c_str());
  }
  const std::unique_ptr<curl_slist, decltype(curl->slist_free_all)> headers(list,
                                                                            curl->slist_free_all);
  net::HttpResponse response;
  std::string authority = fetch.authority;
  curl_blob roots{authority.data(), authority.size(), CURL_BLOB_COPY};
  const auto set = [&](CURLoption option, auto value) {
    curl->easy_setopt(handle.get(), option, value);
  };
  set(CURLOPT_URL, fetch.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "https");
  set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT, kFetchLimitS);
  set(CURLOPT_WRITEFUNCTION, take_answer);
  set(CURLOPT_WRITEDATA, &response.body);
  if (!fetch.form.empty()) set(CURLOPT_POSTFIELDS, fetch.form.c_str());
  if (!authority.empty()) {
    set(CURLOPT_CAINFO_BLOB, &roots);
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (const CURLcode outcome = curl->easy_perform(handle.get()); outcome != CURLE_OK) {
    return fail("provider_failed", fmt::format("the identity provider cannot be reached at {}: {}",
                                               fetch.url, curl->easy_strerror(outcome)));
  }
  long status = 0;
  curl->easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<unsigned>(status);
  return response;
}

void run_on_fetch_threads(Task work) {
  static net::WorkerPool threads("sign-on", kFetchThreads);
  threads.run(std::move(work));
}

}  // namespace

Link https_link() { return {fetch_by_curl, run_on_fetch_threads}; }

}  // namespace pledger::service::sign_on
