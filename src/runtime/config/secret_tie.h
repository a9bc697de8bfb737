// etcd lets in any certificate of its authority, and knows no secret. So an authority serves one
// secret only, and a file in its folder says which.
#pragma once

#include <filesystem>
#include <vector>

#include "runtime/config/job.h"
#include "runtime/net/certificates.h"

namespace paceline {

// The authority in `folder`. It is made anew if there is none, or if it has served another secret.
Authority AuthorityForSecret(const Job& job, const std::filesystem::path& folder);

// The files of this job's folder that tie an authority which it uses to a secret.
std::vector<std::filesystem::path> SecretTies(const Job& job);
// An authority whose key is not in `folder` is the operator's to replace.
void UntieIfKeptElsewhere(const std::filesystem::path& folder);
// Whether the folder can sign for etcd, with an authority from before there were ties.
bool HasUntiedAuthority(const Job& job);
// Throws InvalidArgument if the folder's certificates are those of another secret.
void RequireCertificatesOfSecret(const Job& job);

}  // namespace paceline
