// Makes and renews a job's certificates, with authorities that are kept beside the job file.
#pragma once

#include <optional>

#include "runtime/config/job.h"

namespace paceline {

// The job's user in an etcd of the operator's that has users.
constexpr const char* kEtcdUser = "paceline";

constexpr const char* kTlsFolder = "tls";
constexpr const char* kEtcdTlsFolder = "etcd-tls";

// Whether the nodes have certificates that this folder cannot renew.
bool NodesAreCertifiedElsewhere(const Job& job);
// For any other job. Returns the nodes' files.
TlsFiles CertifyNodes(const Job& job);
// Returns the client's files. None if etcd has no TLS, or certificates that were made elsewhere.
std::optional<TlsFiles> CertifyEtcd(const Job& job);
// Where CertifyEtcd puts the certificate that etcd's members share.
TlsFiles EtcdMemberTls(const Job& job);

}  // namespace paceline
