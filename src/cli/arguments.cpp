#include "cli/arguments.h"

#include <fmt/format.h>

namespace pledger::cli {
namespace {

std::string to_plain_decimal(std::string& count) {
  if (count.empty() || count.find_first_not_of("0123456789") != std::string::npos) {
    return count + " is not a whole number";
  }
  count.erase(0, std::min(count.find_first_not_of('0'), count.size() - 1));
  return "";
}

// The parser also takes "nan", which passes every check of a range.
std::string refusal_of_number(const std::string& number) {
  return number.find_first_not_of("0123456789.eE+-") == number.npos ? ""
                                                                    : number + " is not a number";
}

}  // namespace

void refuse_empty_arguments(std::span<char* const> arguments) {
  std::string_view before = "pledger";
  for (const std::string_view argument : arguments) {
    const bool lacks_value =
        argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    if (argument.empty() || lacks_value) {
      throw CLI::ValidationError(
          fmt::format("the argument after {} is empty, so nothing was done. Is a variable unset?",
                      lacks_value ? argument : before));
    }
    before = argument;
  }
}

CLI::Validator plain_decimal() { return {to_plain_decimal, ""}; }

void read_counts_as_decimals(CLI::App& verb) {
  for (CLI::Option* option : verb.get_options()) {
    if (option->get_type_name().starts_with("UINT")) {
      option->transform(plain_decimal());
    }
    if (option->get_type_name().starts_with("FLOAT")) option->check(refusal_of_number);
  }
  for (CLI::App* below : verb.get_subcommands({})) read_counts_as_decimals(*below);
}

}  // namespace pledger::cli
