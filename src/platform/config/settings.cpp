#include "config/settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/files.h"

namespace pledger::config {
namespace {

using std::chrono::milliseconds;
using std::filesystem::path;

// A file without one is of version 1.
constexpr std::string_view kVersionKey = "version";
constexpr int64_t kVersion = 1;

tl::unexpected<Error> must_be(std::string_view kind) {
  return fail("bad_config", fmt::format("must be {}", kind));
}

path resolve(const path& folder, const path& given) {
  return given.empty() ? given : folder / given;
}

// Sets one setting from one TOML value.
struct Assign {
  const toml::node& node;
  const path& folder;
  uint64_t most = UINT64_MAX;

  Result<> operator()(bool* value) const {
    if (!node.is_boolean()) return must_be("true or false");
    *value = node.as_boolean()->get();
    return {};
  }

  template <std::unsigned_integral Number>
  Result<> operator()(Number* value) const {
    const auto limit = std::min<uint64_t>(most, std::numeric_limits<Number>::max());
    const int64_t given = node.is_integer() ? node.as_integer()->get() : -1;
    if (given < 0 || std::cmp_greater(given, limit))
      return must_be(fmt::format("a whole number from 0 to {}", limit));
    *value = static_cast<Number>(given);
    return {};
  }

  Result<> operator()(milliseconds* value) const {
    uint32_t count = 0;
    return (*this)(&count).map([&] { *value = milliseconds(count); });
  }

  Result<> operator()(std::string* value) const {
    if (!node.is_string()) return must_be("text in quotes");
    *value = node.as_string()->get();
    return {};
  }

  Result<> operator()(path* value) const {
    std::string text;
    return (*this)(&text).map([&] { *value = resolve(folder, text); });
  }

  Result<> operator()(Command* value) const { return (*this)(&value->line); }

  Result<> operator()(net::Address* value) const {
    std::string text;
    PLEDGER_TRY((*this)(&text));
    return net::parse_address(text).map([&](const net::Address& address) { *value = address; });
  }

  template <class Item>
  Result<> operator()(std::vector<Item>* values) const {
    if (!node.is_array()) return must_be("a list in square brackets");
    values->clear();
    for (const toml::node& item : *node.as_array()) {
      PLEDGER_TRY(Assign{item, folder}(&values->emplace_back()));
    }
    return {};
  }
};

// Writes one setting as a TOML value.
struct Format {
  std::string operator()(const std::integral auto* value) const { return fmt::to_string(*value); }
  std::string operator()(const milliseconds* value) const { return fmt::to_string(value->count()); }
  std::string operator()(const path* value) const { return quote(value->string()); }
  std::string operator()(const std::string* value) const { return quote(*value); }
  std::string operator()(const Command* value) const { return quote(value->line); }
  std::string operator()(const net::Address* value) const { return quote(to_string(*value)); }

  template <class Item>
  std::string operator()(const std::vector<Item>* values) const {
    std::string lines;
    for (const Item& item : *values) lines += fmt::format("\n  {},", (*this)(&item));
    return values->empty() ? "[]" : fmt::format("[{}\n]", lines);
  }

  static std::string quote(const std::string& text) {
    std::ostringstream out;
    out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
    return out.str();
  }
};

// The TOML value that a command line's text stands for, as the only item of an array.
struct FromText {
  const std::string& text;

  toml::array operator()(const bool*) const {
    return text == "true" || text == "false" ? toml::array{text == "true"} : toml::array{text};
  }

  template <class Value>
  toml::array operator()(const Value*) const {
    int64_t number = 0;
    constexpr bool kIsNumber = std::integral<Value> || std::same_as<Value, milliseconds>;
    return kIsNumber && absl::SimpleAtoi(text, &number) ? toml::array{number} : toml::array{text};
  }

  template <class Item>
  toml::array operator()(const std::vector<Item>*) const {
    toml::array items;
    for (const auto item : absl::StrSplit(text, ',', absl::SkipEmpty()))
      items.push_back(std::string(item));
    toml::array holder;
    holder.push_back(std::move(items));
    return holder;
  }
};

Result<toml::table> parse(const path& file) {
  const auto text = read_file(file);
  PLEDGER_TRY(text);
  try {
    return toml::parse(as_text(*text));
  } catch (const toml::parse_error& error) {
    return fail("bad_config", fmt::format("{}:{}: {}", file.string(), error.source().begin.line,
                                          error.description()));
  }
}

std::string as_comment(std::string_view help) {
  constexpr size_t kWidth = 100;
  std::string comment = "#";
  size_t line_start = 0;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(help), absl::ByAnyChar(" \n"), absl::SkipEmpty());
  for (const std::string& word : words) {
    if (comment.size() - line_start + 1 + word.size() > kWidth) {
      line_start = comment.size() + 1;
      comment += "\n#";
    }
    comment += " " + word;
  }
  return comment;
}

}  // namespace

Result<> read_settings(const path& file, const Settings& settings) {
  auto table = parse(file);
  PLEDGER_TRY(table);
  if (table->contains(kVersionKey) && (*table)[kVersionKey] != kVersion) {
    return fail("bad_config",
                fmt::format("{}: this release reads only version {}{}", file.string(), kVersion,
                            (*table)[kVersionKey].is_string() ? ", without quotation marks" : ""));
  }
  table->erase(kVersionKey);
  const path folder = std::filesystem::absolute(file).parent_path();
  for (const Setting& setting : settings) {
    if (path* const* given = std::get_if<path*>(&setting.value)) **given = resolve(folder, **given);
    if (Command* const* given = std::get_if<Command*>(&setting.value))
      (*given)->named_in = std::filesystem::absolute(file);
  }
  std::vector<std::string> problems;
  for (const auto& [key, node] : *table) {
    const auto setting = std::ranges::find(settings, key.str(), &Setting::key);
    const Result<> assigned = setting == settings.end()
                                  ? fail("bad_config", "there is no such setting")
                                  : std::visit(Assign{node, folder, setting->most}, setting->value);
    if (assigned) continue;
    problems.push_back(fmt::format("{}:{}: {}: {}", file.string(), key.source().begin.line,
                                   key.str(), assigned.error().message));
  }
  for (const Setting& setting : settings) {
    if (!setting.required || table->contains(setting.key)) continue;
    problems.push_back(
        fmt::format("{}: {} is missing. {}", file.string(), setting.key, setting.help));
  }
  if (!problems.empty()) return fail("bad_config", fmt::format("{}", fmt::join(problems, "\n")));
  return {};
}

Result<> change_setting(std::string_view change, const Settings& settings) {
  const size_t equals = change.find('=');
  const auto setting = std::ranges::find(settings, change.substr(0, equals), &Setting::key);
  if (equals == std::string_view::npos || setting == settings.end()) {
    return fail("bad_config", fmt::format("'{}' is not KEY=VALUE with a known key", change));
  }
  const toml::array value =
      std::visit(FromText{std::string(change.substr(equals + 1))}, setting->value);
  return std::visit(Assign{value.front(), {}, setting->most}, setting->value)
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("{}: {}", setting->key, error.message)};
      });
}

std::string format_settings(const Settings& settings) {
  std::vector<std::string> entries{
      fmt::format("# Of this file's format.\n{} = {}\n", kVersionKey, kVersion)};
  for (const Setting& setting : settings) {
    entries.push_back(fmt::format("{}\n{} = {}\n", as_comment(setting.help), setting.key,
                                  std::visit(Format{}, setting.value)));
  }
  return fmt::format("{}", fmt::join(entries, "\n"));
}

}  // namespace pledger::config
