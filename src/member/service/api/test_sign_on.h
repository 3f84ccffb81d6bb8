// For tests: a wallet in front of a provider in memory, which can also lie.
#pragma once

#include <cjose/cjose.h>

#include "service/testing/story.h"

namespace pledger::service {

inline const std::string kIssuer = "https://login.example/tenant";
inline const std::string kAudience = "https://wallet.example";

class SigningKey {
 public:
  explicit SigningKey(std::string id)
      : id_(std::move(id)),
        key_(cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), cjose_jwk_release) {}

  json published() const {
    const std::unique_ptr<char, cjose_dealloc_fn_t> text(
        cjose_jwk_to_json(key_.get(), false, nullptr), cjose_get_dealloc());
    json key = json::parse(text.get());
    key["kid"] = id_;
    return key;
  }
  std::string sign(const json& claims) const {
    const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
    cjose_header_set(header.get(), "alg", "ES256", nullptr);
    cjose_header_set(header.get(), "kid", id_.c_str(), nullptr);
    const std::string text = claims.dump();
    const std::shared_ptr<cjose_jws_t> signature(
        cjose_jws_sign(key_.get(), header.get(), as_bytes(text).data(), text.size(), nullptr),
        cjose_jws_release);
    const char* token = nullptr;
    cjose_jws_export(signature.get(), &token, nullptr);
    return token;
  }

 private:
  std::string id_;
  std::shared_ptr<cjose_jwk_t> key_;
};

class SigningOn : public Story {
 protected:
  void SetUp() override {
    call("administrator", "POST /v1/clerks",
         {{"name", "admin"}, {"roles", {"administer"}}, {"password", password_}});
    connect();
  }

  Result<net::HttpResponse> answer(const sign_on::Fetch& fetch) {
    fetched_.push_back(fetch.url);
    if (is_down_) return fail("provider_failed", "it is down");
    json body{{"keys", {key_.published()}}};
    if (const size_t end = fetch.url.find("/.well-known/"); end != std::string::npos) {
      const std::string issuer = fetch.url.substr(0, end);
      body = {{"issuer", issuer},
              {"authorization_endpoint", issuer + "/auth"},
              {"token_endpoint", issuer + "/token"},
              {"jwks_uri", keys_url_}};
    } else if (fetch.url.ends_with("/token")) {
      body = {{"id_token", id_token_}, {"access_token", "opaque"}};
    }
    const std::string text = body.dump();
    return net::HttpResponse{200, {}, {text.begin(), text.end()}};
  }
  sign_on::Link link() {
    return {[this](const sign_on::Fetch& fetch) { return answer(fetch); },
            [this](Task work) { loop.post(std::move(work)); }};
  }
  void connect() { ASSERT_TRUE(context().sign_on.use_link(link())); }
  void restart() {
    cut_power_and_restart();
    connect();
    wait_until_ready();
  }

  Response set(const json& changes = json::object(), const std::string& clerk = "administrator") {
    json settings = settings_;
    settings.update(changes);
    return call(clerk, "PUT /v1/sign-on", settings);
  }
  json claims(const std::string& name, const std::string& group,
              const json& more = json::object()) {
    const uint64_t now_s = loop.unix_time_ms() / 1000;
    json all{{"iss", kIssuer},   {"aud", kAudience},   {"sub", "id of " + name},
             {"iat", now_s},     {"exp", now_s + 600}, {"preferred_username", name},
             {"groups", {group}}};
    all.merge_patch(more);
    return all;
  }
  std::string token(const std::string& name, const std::string& group,
                    const json& more = json::object()) {
    return key_.sign(claims(name, group, more));
  }
  // Plays the browser and the provider, and gives the body that finishes the sign-in.
  json visit_provider(const std::string& name, const std::string& group,
                      const json& more = json::object()) {
    const json begun =
        call("", "POST /v1/session/provider/begin", {{"redirect_uri", kAudience + "/"}}).json();
    auto query = net::HttpRequest{.target = begun.at("url")}.query();
    json own{{"aud", "pledger"}, {"nonce", query.at("nonce")}};
    own.update(more);
    id_token_ = token(name, group, own);
    return {{"ticket", begun.at("ticket")}, {"state", query.at("state")}, {"code", "a code"}};
  }
  Response finish(const json& body) { return call("", "POST /v1/session/provider/finish", body); }
  Response sign_on_as(const std::string& name, const std::string& group,
                      const json& more = json::object()) {
    return finish(visit_provider(name, group, more));
  }
  Response session_of(const Response& signed_in) {
    const std::string cookie(net::find_header(signed_in.headers, "Set-Cookie").value());
    net::HttpRequest request = request_by("", "GET /v1/session");
    request.headers.emplace_back("Cookie", cookie.substr(0, cookie.find(';')));
    return send(std::move(request));
  }
  void consent_as(const std::string& approver) {
    const json asked = call(approver, "GET /v1/consents").json().at("changes").back();
    ASSERT_EQ(call(approver, "POST /v1/consents", asked).status, 200);
  }
  void remove_local_approvers() {
    for (const std::string name : {"approver", "both", "almighty"})
      call("administrator", "DELETE /v1/clerks/" + name);
  }

  const std::string password_ = "a long enough password";
  const json settings_{{"issuer", kIssuer},
                       {"client_id", "pledger"},
                       {"audience", kAudience},
                       {"groups", {{"clerks", {"enter"}}, {"heads", {"enter", "approve"}}}}};
  SigningKey key_{"first"};
  std::string keys_url_ = kIssuer + "/keys";
  std::string id_token_;
  bool is_down_ = false;
  std::vector<std::string> fetched_;
};

}  // namespace pledger::service
