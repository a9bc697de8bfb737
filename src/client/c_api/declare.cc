#include "client/c_api/handles.h"

namespace pl = paceline;
using pl::c_api::Guard;
using pl::c_api::Seconds;

namespace {

pl::Optimizer Convert(const paceline_optimizer& in) {
  switch (in.kind) {
    case PACELINE_ADD:
      return pl::Add{};
    case PACELINE_SGD:
      return pl::SGD{in.lr};
    case PACELINE_ADAGRAD:
      return pl::Adagrad{in.lr, in.eps, in.initial_accumulator_value};
    case PACELINE_ROW_WISE_ADAGRAD:
      return pl::RowWiseAdagrad{in.lr, in.eps, in.initial_accumulator_value};
    case PACELINE_ADAM:
      return pl::Adam{in.lr, in.beta1, in.beta2, in.eps};
    case PACELINE_FTRL:
      return pl::FTRL{in.lr, in.beta, in.l1, in.l2};
    default:
      throw pl::InvalidArgument("unknown kind of optimizer");
  }
}

pl::Initializer Convert(const paceline_initializer& in) {
  switch (in.kind) {
    case PACELINE_CONSTANT:
      return pl::Constant{in.value};
    case PACELINE_NORMAL:
      return pl::Normal{in.std, in.seed};
    case PACELINE_UNIFORM:
      return pl::Uniform{in.low, in.high, in.seed};
    default:
      throw pl::InvalidArgument("unknown kind of initializer");
  }
}

pl::TableOptions Convert(const paceline_table_options& in) {
  return {.optimizer = Convert(in.optimizer),
          .init = Convert(in.init),
          .reduce = in.reduce_mean ? pl::Reduce::kMean : pl::Reduce::kSum,
          .weight_decay = in.weight_decay,
          .clip = in.clip,
          .age_aware = in.age_aware,
          .expire_after = in.expire_after,
          .bf16 = in.bf16,
          .initial_keys = {in.initial.keys, in.initial.key_count},
          .initial_values = {in.initial.values, in.initial.value_count}};
}

}  // namespace

paceline_result paceline_worker_sparse(paceline_worker* worker, const char* name, uint32_t dim,
                                       const paceline_table_options* options, double timeout,
                                       paceline_table** table) {
  return Guard([&] {
    *table =
        new paceline_table(worker->object.sparse(name, dim, Convert(*options), Seconds(timeout)));
  });
}

paceline_result paceline_worker_dense(paceline_worker* worker, const char* name, uint64_t size,
                                      const paceline_table_options* options, double timeout,
                                      paceline_table** table) {
  return Guard([&] {
    *table =
        new paceline_table(worker->object.dense(name, size, Convert(*options), Seconds(timeout)));
  });
}
