#include "config/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "io/socket_address.h"
#include "rpc/server_descriptor.h"

namespace epochgraph {
namespace {

constexpr std::string_view kSitePrefix = "site=";

using RoleFlag = bool HostDescriptor::*;

RoleFlag find_role_flag(std::string_view role) {
  if (role == "sequencer") return &HostDescriptor::runs_sequencers;
  if (role == "gateway") return &HostDescriptor::runs_gateways;
  return role == "storage" ? &HostDescriptor::runs_storage : nullptr;
}

bool is_column_name(const std::string& word) {
  const std::string name = absl::AsciiStrToLower(word);
  return name == "host" || name == "hosts" || name == "hostname" || name == "address" ||
         name == "ip";
}

}  // namespace

Result<std::vector<HostDescriptor>> parse_host_list(const std::string& text) {
  std::vector<HostDescriptor> hosts;
  std::set<std::string> names;
  int line_number = 0;
  const std::string contents = absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}});
  for (const absl::string_view line : absl::StrSplit(contents, '\n')) {
    ++line_number;
    std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t,"), absl::SkipEmpty());
    if (words.empty()) continue;
    const auto make_line_error = [&](const std::string& word, std::string_view problem) {
      return make_error(ErrorCode::kInvalidRequest, "line {}: {} {}", line_number, quote_text(word),
                        problem);
    };
    if (!is_valid_host(words[0]))
      return make_line_error(words[0], "is not a host name or an IP address without a port");
    if (hosts.empty() && is_column_name(words[0]))
      return make_line_error(words[0], "may be a header; start its line with #");
    std::string site;
    if (words.back().starts_with(kSitePrefix)) {
      site = words.back().substr(kSitePrefix.size());
      if (const Status status = validate_id("site", site); !status)
        return make_error(ErrorCode::kInvalidRequest, "line {}: {}", line_number,
                          status.get_error().message);
      words.pop_back();
    }
    for (const std::string& word : words) {
      if (word.starts_with(kSitePrefix)) return make_line_error(word, "must end the line");
    }
    if (!hosts.empty() && site.empty() != hosts.front().site.empty())
      return make_line_error(words[0], "differs from the first host: all or none must have site=");
    if (words.size() > 1 && find_role_flag(words[1]) != nullptr)
      return make_line_error(words[1], "is a role, but the failure domain must precede the roles");
    if (!names.insert(words[0]).second) return make_line_error(words[0], "is listed twice");
    const bool runs_all = words.size() <= 2;
    HostDescriptor host{
        words[0], words.size() > 1 ? words[1] : words[0], runs_all, runs_all, runs_all, site};
    for (std::size_t index = 2; index < words.size(); ++index) {
      const RoleFlag flag = find_role_flag(words[index]);
      if (flag == nullptr)
        return make_line_error(words[index], "is not sequencer, gateway or storage");
      host.*flag = true;
    }
    hosts.push_back(std::move(host));
  }
  if (hosts.empty()) return make_error(ErrorCode::kInvalidRequest, "there is no host");
  return hosts;
}

bool is_valid_host(const std::string& host) {
  return is_numeric_host(host) || (!host.empty() && std::ranges::all_of(host, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' || character == '.' ||
                  character == '_';
         }));
}

}  // namespace epochgraph
