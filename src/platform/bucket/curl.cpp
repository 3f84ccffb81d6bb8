#include "bucket/curl.h"

#include <dlfcn.h>

namespace pledger::bucket {
namespace {

Result<Curl> find_curl() {
  void* library = ::dlopen("libcurl.so.4", RTLD_NOW);
  bool has_all = library != nullptr;
  const auto find = [&]<class Function>(Function*& function, const char* name) {
    if (has_all) function = reinterpret_cast<Function*>(::dlsym(library, name));
    has_all = function != nullptr;
  };
  Curl curl;
  decltype(&curl_global_init) global_init = nullptr;
  find(global_init, "curl_global_init");
  find(curl.easy_init, "curl_easy_init");
  find(curl.easy_cleanup, "curl_easy_cleanup");
  find(curl.easy_reset, "curl_easy_reset");
  find(curl.easy_setopt, "curl_easy_setopt");
  find(curl.easy_perform, "curl_easy_perform");
  find(curl.easy_getinfo, "curl_easy_getinfo");
  find(curl.easy_strerror, "curl_easy_strerror");
  find(curl.slist_append, "curl_slist_append");
  find(curl.slist_free_all, "curl_slist_free_all");
  if (has_all && global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK) return curl;
  return fail("no_curl", "S3 needs libcurl.so.4, which cannot be loaded; install libcurl4");
}

}  // namespace

const Result<Curl>& load_curl() {
  static const Result<Curl> kCurl = find_curl();
  return kCurl;
}

}  // namespace pledger::bucket
